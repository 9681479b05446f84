# One damaged Puffin object stopped all compaction

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `compact` never reached an intact partition.
- **Cause.** A pass ends after 100 failures, and the object failed 120 groups.
- **Fix.** Failures of files that share a Puffin object count once.
- **Test.** `MaintenanceWorkerTest.compactsOtherPartitionsDespiteADamagedPuffinObjectOfMany`
