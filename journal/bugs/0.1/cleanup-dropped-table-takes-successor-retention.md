# A dropped table followed its successor's retention

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Its files were deleted 30 days early, or kept past their erasure deadline.
- **Cause.** The newest definition's retention applied to all versions, and a dropped table without the property counted as having none.
- **Fix.** `RetentionPolicy` resolves the retention of each incarnation, and applies it only to that incarnation's versions. An erasure round is due as soon as a predecessor's versions expire, because its deadline can then no longer be read. The log object of an atomic replacement also holds versions of the successor, so the replaced table's metadata waits for those.
- **Test.** `RetentionTest.keepsTheStoredRetentionOfADroppedTableWhoseSuccessorHasAShorterOne` and `erasesADroppedTableWhoseSuccessorHasALongerRetention`
