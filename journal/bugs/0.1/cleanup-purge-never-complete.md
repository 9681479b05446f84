# `purge` never completed on a compacted table

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Each run reported one more retention period.
- **Cause.** It waited for the newest erasable log object, which every compaction advances.
- **Fix.** `DeletedValueSearch` finds the last object that may have dropped a selected row or a predicate with its value, and the time counts from that object. Cost: a purge reads the objects with garbage once more, and an old version for each removal that omits statistics.
- **Test.** `PurgeTest.isCompleteDespiteLaterChangesOfOtherRows` and `isCompleteExactlyAfterTheReportedTime`
