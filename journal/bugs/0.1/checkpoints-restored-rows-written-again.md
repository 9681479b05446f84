# A new checkpoint repeated rows that a restore had brought back

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A restore undid the second checkpoint's rows and brought back those of the first. A third checkpoint wrote them again.

**Cause.** Only batch 0 of the newest generation was checked.

**Fix.** All batches of all generations are checked, from the newest back to a restore that left the table empty.

**Cost.** A new checkpoint after a restore makes a binary search of each generation's batches.

**Test.** [One default stream](../../decisions/stream-identity.md) has replaced the generations: a new checkpoint needs a `writer-id` even for an empty table. See `StreamWriterIdTest.requiresAWriterIdToReloadAnEmptyTable`.
