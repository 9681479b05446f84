# `maintain --once` never compacted an idle partition

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Five small files stayed for days while other partitions were written.
- **Cause.** A first scan took the head's time as the last write of every partition.
- **Fix.** A partition is idle if all its files were added before the version of the idle timeout ago. Format version 1 does not record those versions. Cost: one binary search of the history for each full scan.
- **Test.** `MaintenanceWorkerTest.compactsAnIdlePartitionOfATableThatIsBeingWritten`
