# flink-sql-columns-f0-matched-by-position

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** SQL columns `f0` and `f1` were stored in the columns `f1` and `f2`.
- **Cause:** `FieldMatching` took these names for Flink's defaults whenever the table had no `f0`.
- **Fix:** SQL columns always match by name. DataStream rows with default names match by position only if no such name of the table contradicts it.
- **Cost:** A SQL schema that relied on positions must name its columns.
- **Test:** `SqlTest.matchesColumnsWithFlinksDefaultNamesByName` and `RowFormatTest.matchesDefaultNamesByNameIfTheTableHasOneAtAnotherPosition`.
