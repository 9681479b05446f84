# `NOT EXISTS` deleted rows that had a match

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** With `Mira` and `mira` in a case-insensitive column of the subquery, a condition on their hashes saw only one of them. The same happened for 0.0 and -0.0.
- **Cause:** `Subqueries` applied `DISTINCT` to the subquery's columns before the condition was evaluated.
- **Fix:** It does so only if equal values are identical, or if the condition only compares them. Other subqueries keep their duplicates, which costs time and memory.
- **Test:** `RowChangeTest.evaluatesACorrelatedConditionOnEachValue`.
