# flink-failover-drops-other-input

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** A job without checkpoints failed over after its commit, read other rows of the same count, dropped them, and finished.
- **Cause:** The final batch's source id had only the run's id and the row count.
- **Fix:** Without periodic checkpoints, each writer sums a 64-bit hash of its rows, and the source id has the total. Equal rows in any order are a duplicate, and others
  fail the job. Committing them too would double the result of a nondeterministic query.
- **Cost:** One hash for each value in such jobs, which was not timed. A query with `NOW()` or `UUID()` fails after such a failover, with its first result committed.
- **Test:** `RerunTest.failsIfAFailoverAfterTheCommitHasOtherRowsOfTheSameCount`, and `RowDigestTest`.
