# `revert` took one Iceberg append for several batches

Model-made tests of 0b923a3e found it.

**Symptom.** It required `--all-batches`, and `history` showed "(group of 3)".

**Cause.** The members that record uploads counted as batches.

**Fix.** `HistoryEntry` omits them, apart from the first member of an append without a batch id, which has its principal and row count.

**Test.** `IcebergAppendRetryTest.reportsOneBatchForEachAppend`.
