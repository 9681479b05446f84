# Spark Connect refuses an overwriting `saveAsTable` of a partitioned table

**Not a defect.** The manual now states the rule.

- **Found by:** A model tester.
- **Symptom:** Without `format("tablelog")` or `partitionBy`, the write fails and changes nothing. With either, it succeeds and keeps the partitioning.
- **Cause:** Its plan equals that of `writeTo(t).using("parquet").createOrReplace()`, which must remove the partitioning. Only the call stack tells them apart, and Spark Connect runs the plan after the writer has returned.
- **Fix:** None, because either result would be wrong for one of the two calls.
- **Test:** `WriteOptionsTest.requiresTheFormatOrThePartitioningOfAnOverwriteUnderSparkConnect`.
