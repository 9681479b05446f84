# A row change evaluated a nondeterministic CTE for each reference

- **Found by:** A model tester.
- **Symptom:** A `MERGE` source that joined a CTE with `uuid()` to itself got two values. An `INSERT` of the same query gets one.
- **Cause:** Spark inlines the CTEs of `MERGE`, `UPDATE` and `DELETE` before any rule of a connector runs.
- **Fix:** `RestoreSourceCtes` finds the repeated plans in a `MERGE` source, and makes the nondeterministic ones CTEs again. A repeated CTE is analyzed once more. A subquery of a condition or an assignment runs as a query of its own, so the rule refuses a repeated nondeterministic CTE that has a reference there.
- **Failed attempt:** In an `UPDATE`, all references got one analyzed plan, and so one seed. Two subqueries then agreed on `uuid()`, but still differed for `reflect('java.util.UUID', 'randomUUID')`, on which a `SELECT` agrees. It shared seeds instead of rows, and was undone.
- **Test:** `NondeterministicAssignmentTest.evaluatesACteOfAMergeSourceOnce`. `refusesToEvaluateANondeterministicCteTwice` has the refusals.
