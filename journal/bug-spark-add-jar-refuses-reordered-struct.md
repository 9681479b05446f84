# After `ADD JAR`, a row change refuses a reordered struct

- **Found by:** A model tester.
- **Symptom:** **Open.** `UPDATE` and `MERGE` fail without effect for a struct whose members are in another order, if they cannot be cast by position.
- **Cause:** Spark adds a positional cast and checks it within the analysis, in which the connector then has no rule.
- **Fix:** None. A rule that the catalog adds would apply only from the next statement on, because the analyzer lists its rules before it loads a catalog.
- **Test:** `RowChangeTest.assignsAReorderedStructWithoutTheExtension`, which is expected to fail.
