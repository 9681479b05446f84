# With Hive support, a session's first DataFrame lacked the analyzer rules

- **Found by:** A model tester.
- **Symptom:** The first `spark.table("lake.DEFAULT.t")` of a session did not find the table.
- **Cause:** The [rules were added](spark-hive-session-lacks-analyzer-rules.md) only at the end of the first analysis.
- **Fix:** Parsing a table's name adds them too.
- **Test:** `HiveSessionTest.acceptsAnySpellingOfTheNamespaceInADataFrame`.
