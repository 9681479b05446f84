# A feed's starting time skipped a replaced table

**Found by** model-made tests of 0b923a3e.

**Symptom.** A read from the time of a job's last run returned only the new table's inserts, so the job kept the former rows.

**Cause.** `CommitBounds` mapped every time before the creation to the creation.

**Fix.** `TablePredecessors.hadPredecessorAt` searches the log for that time. It is refused, for streams too, unless it precedes the first table or follows the last drop.

**Cost.** A search of the log, only for a time before the creation of a table that had a predecessor.

**Test.** `StreamStartTest`.
