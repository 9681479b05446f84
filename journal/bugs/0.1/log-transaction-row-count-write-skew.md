# The totals of a transaction's snapshot are not recorded

- **Found by** a model tester.
- **Symptom.** Two transactions each add a row if `getSnapshot().getRowCount()` is 0, and both commit.
- **Cause.** Only scans are recorded as reads.
- **Failed attempt.** Each total was recorded as a read of the whole table. The tester's script passed, but 20 of the 210 tests in `verification` failed: their transactions only check the totals,
  and were refused for writes to unrelated partitions. `advanceReadVersion` also returned the changes of all partitions. So the manual's overwrite, which removes every added file that it is given,
  would delete other partitions' rows once it logged a row count. A getter cannot tell whether its result decides a write.
- **Fix.** The caller declares it. A total throws unless the transaction has read the whole table, and the message names `getUnrecordedTotals`.
- **Test.** `SnapshotTotalsTest`.
