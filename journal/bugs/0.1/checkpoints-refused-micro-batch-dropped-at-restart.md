# A refused micro-batch was dropped at the restart

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** foreachBatch refused a batch id that a backfill had used. The unchanged restart succeeded without the rows.

**Cause.** A replay took any commit without a source id for its own, as the first release made them, unless it was over 10 s older than the micro-batch.

**Fix.** The file `tablelog-foreach-batch` records the first epoch whose attempts all have source ids. From there on, a commit without one is refused, also if
it lands during the write. Before it, the commit must be newer than the micro-batch. The file alone fails if the function dies before its first write, and the
clock alone if the other job commits later.

**Cost.** One read of that file in each run. A replay of the first release is refused if the driver's clock was ahead by more than the micro-batch took; the
error names `source-id`.

**Test.** `ForeachBatchTest.refusesBatchIdOfEarlierJobAfterFailedFirstAttempt` and `refusesBatchIdThatAJobCommitsDuringTheWrite`.
