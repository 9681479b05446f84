# rows-query-file-access

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A query read a local file and created a directory through `json_serialize_plan`, although file access was not allowed.
- **Cause:** That function binds the SQL text in its argument, which the syntax tree shows only as a string.
- **Fix:** `ReadOnlyRules`, which queries, conditions and assignments share, refuses it and DuckDB's internal functions. This is still a list of
  functions: DuckDB's own `enable_external_access` is not used.
- **Cost:** None.
- **Test:** `UserSqlTest.refusesFunctionThatBindsItsArgument`.
