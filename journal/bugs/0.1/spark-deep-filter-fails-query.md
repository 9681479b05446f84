# A deeply nested filter failed a Spark query

- **Found by:** A model tester.
- **Symptom:** A condition with 70 alternating levels of `AND` and `OR` failed with "nested deeper than 64 levels".
- **Cause:** The connector converted conditions of any depth into a request's predicate.
- **Fix:** A condition with more than 48 levels prunes no file, and Spark evaluates it.
- **Test:** `RowChangeTest.runsConditionsThatAreTooDeepToPruneFiles`.
