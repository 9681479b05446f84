# The unknown column `user` matched every row

Model-made directed tests of 9b1592aa found it.

**Symptom.** `delete --where "user NOT IN ('admin')"` emptied a table whose column is `username`.

**Cause.** DuckDB binds an unknown name such as `user` or `current_role` to a function without arguments.

**Fix.** `ValueKeywords` shadows those functions with macros that need an argument, so the binder itself refuses them in every scope: conditions, assignments, subqueries and queries. A check of the syntax tree would have had to repeat SQL's scoping rules. The cost is that `localtime` and `current_schema()` are unavailable. The four other clock keywords remain.

**Test.** `UserSqlTest.refusesUnknownColumnNamedLikeValueFunction`.
