# statement-lookup-join-with-distinct-never-commits

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** An `INSERT` with `DISTINCT` above a lookup join of its target failed beside a stream. So did a DataFrame's `distinct()`, and a `UNION` without `ALL`.
- **Cause:** A join can repeat rows, so its factor was rejected below `DISTINCT`. `Deduplicate` was unknown, and equal rows of two branches had different factors.
- **Fix:** Factors below either operator are limited to 1. Below a `UNION`, equal rows are merged into one, which stays if any branch keeps it.
- **Cost:** None.
- **Test:** `TargetReadTest.catchesUpWithOtherWriters` and `catchesUpBelowTheDistinctOfADataFrame`.
