# `EXISTS` failed on a map or variant column

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A `DELETE` whose correlated condition read a map of the subquery failed with `SET_OPERATION_ON_MAP_TYPE`.
- **Cause:** `Subqueries` applied `DISTINCT` to columns of any type.
- **Fix:** It omits `DISTINCT` for a type that Spark cannot compare.
- **Test:** `RowChangeTest.evaluatesACorrelatedConditionOnEachValue`.
