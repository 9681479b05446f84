# `purge` kept a dropped column's values

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It reported `complete`.
- **Cause.** It rewrote only files with deleted rows.
- **Fix.** It also rewrites the files that were added before the last drop, or have statistics of a dropped field. Maintenance does not, because one `alter` would then rewrite a whole table unasked. A file that a writer with the old schema adds after the drop is missed if the column has no statistics.
- **Test.** `PurgeTest.leavesNoValueWhenItIsComplete` and `isCompleteExactlyAfterTheReportedTime`, with `DROP_COLUMN`
