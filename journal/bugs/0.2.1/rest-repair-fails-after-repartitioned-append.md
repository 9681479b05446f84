# repair missed a file that was appended under a former partitioning

Model-made tests of 0b923a3e found it.

**Symptom.** It reported the intact file as missing.

**Cause.** The file's statistics were selected by the current specification, and `repair` used the file's own.

**Fix.** An append uses the file's specification, and `repair` tries both.

**Test.** `IcebergForeignFileTest.keepsTheStatisticsOfAColumnThatHasJoinedThePartitioning` and `TableRepairTest.findsAFileWhoseStatisticsALaterSpecificationSelected`.
