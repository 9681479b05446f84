# Import added Hadoop's unfinished copies

Model-made directed tests of 9b1592aa found it.

**Symptom.** `part-0.parquet._COPYING_` beside `part-0.parquet` doubled its rows.

**Cause.** `HivePaths.isDataFile` lacked Spark's rule for that suffix.

**Fix.** It skips such names.

**Test.** `ImportTest.skipsUnfinishedHadoopCopy`.
