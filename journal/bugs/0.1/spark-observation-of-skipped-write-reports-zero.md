# An `Observation` reports zero rows although a later write read them

**Not a defect.** The manual now states the rule.

- **Found by:** A model tester, who suspected a regression of [the fix for a blocked `Observation`](spark-rerun-hangs-observation.md).
- **Symptom:** An observed DataFrame of 10 rows is written to one table, which skips it as a rerun, and then to another. The count is 0.
- **Cause:** Spark documents that an `Observation` holds the result of the first action only. Without the connector, a Parquet write that the mode `ignore` skips, followed by a second write, gives 0 too. On 9b1592aa the case raises an error in PySpark. Only unreleased builds gave 10, because they left the observation incomplete, so that `get` blocked after a single write.
- **Fix:** None. The result can be set once, and must be set when the rerun returns, because the program may call `get` next. Only running the query could give 10, and the manual promises that a rerun does not run it.
- **Test:** `RerunTest.countsASkippedWriteAsTheFirstActionAsParquetDoes`.
