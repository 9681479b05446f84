# The rerun of `REPLACE TABLE` without a query was refused

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** Under its own batch id, the rerun failed with `OperationMismatchException`.
- **Cause:** With the same columns the statement commits as `delete`, and the rerun looked its batch up as `overwrite`.
- **Fix:** The lookup accepts both operations, so it also works on existing logs.
- **Test:** `RerunTest.recognizesRerunThatNoLongerFitsTheSchema`.
