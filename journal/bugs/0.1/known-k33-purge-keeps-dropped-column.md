# `purge` kept a dropped column's values

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It reported `complete`.
- **Cause.** It rewrote only files with deleted rows.
- **Fix.** It also rewrites the files that were added before the last drop, or have statistics of a dropped field. Maintenance at first did not, because one `alter` would then rewrite a whole table. That left the values stored forever by default, so [it now does](../../decisions/purge-version.md#dropped-columns-in-maintenance). For later files, [the footer decides](cleanup-purge-keeps-dropped-column-after-upgrade.md).
- **Test.** `PurgeTest.leavesNoValueWhenItIsComplete` and `isCompleteExactlyAfterTheReportedTime`, with `DROP_COLUMN`
