# Rows of imported Brotli files could not be changed

Model-made directed tests of 9b1592aa found it.

**Symptom.** Deletes, updates, merges and compaction failed on files that 667468c had imported.

**Cause.** The project's own reader had no Brotli decoder.

**Fix.** `PageCodecs` uses Google's pure Java decoder, a new dependency of 100 KB. New imports of such files are still refused, because Spark cannot read them. Old imports with equal map keys or invalid UTF-8 still cannot be compacted, because no writer may store those values.

**Test.** `ForeignFileTest.changesAndCompactsRowsOfCommittedBrotliFile`.
