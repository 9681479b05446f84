# An assignment refused a Python function beside a random value

- **Found by:** A model tester.
- **Symptom:** `SET f = rand() BETWEEN 0 AND python_udf(id)` failed. No release had it.
- **Cause:** [`SharedEvaluations`](spark-random-struct-assignment-mixes-members.md) moved the Python function into a lambda function, where Spark refuses it.
- **Fix:** It passes the function's result to the lambda function, as it does for a subquery.
- **Test:** `SharedEvaluationsTest`.
