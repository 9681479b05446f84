# A similar query hid collected rows

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** A `MERGE` of two collected results undid a commit if the queries differed only in an unpushed filter, a limit, an offset or a sort order.
- **Cause:** A query's id had only its operators and result columns, so the second query replaced the first.
- **Fix:** The id also has the expressions without their ids, the subqueries, the join types and the inputs. PySpark's `rdd` has no SQL execution, so its optimized plan identifies it.
- **Cost:** A polling query with a changing literal no longer replaces its earlier runs before the next write. For `rdd`, the current time is such a literal.
- **Test:** `EarlierReadTest.distinguishesQueriesWithEqualOperators` and `distinguishesTheQueriesOfPythonRdds`.
