# A query evaluated its filter on deleted rows

Model-made directed tests of 9b1592aa found it.

**Symptom.** `WHERE CAST(code AS INT) > 8` failed, and printed the value of a deleted row.

**Cause.** DuckDB pushed the filter below the anti-join that removes deleted rows.

**Fix.** Files with deleted rows are read through a secure view, in queries and in row changes. DuckDB still pushes filters that cannot fail into the scan. An optimizer barrier around each column also worked, but disabled the pruning of row groups.

**Test.** `QueryTest.evaluatesNoExpressionOnDeletedRow`.
