# An idle partition hid the records that a promotion lost

Found by model-made tests of 0b923a3e.

- **Symptom.** The task stayed `RUNNING` without the records of a partition that the replica had no batch of.
- **Cause.** The check ran only when a record arrived.
- **Fix.** The task asks Connect for the consumer's offsets when it opens a partition, and checks and stores that start.
- **Cost.** None beyond `kafka-restart-before-first-batch-loses-records`.
- **Test.** `ExactlyOnceTest.refusesTheGroupsOffsetOfAnIdlePartitionThatAPromotedReplicaLacks`.
