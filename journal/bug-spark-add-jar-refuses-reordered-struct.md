# After `ADD JAR`, a row change refuses a reordered struct

**Partly open** for the first statement of a session that uses the catalog, on Spark 4.1.

- **Found by:** A model tester.
- **Symptom:** `UPDATE` and `MERGE` fail without effect for a struct whose members are in another order, if they cannot be cast by position.
- **Cause:** Spark adds a positional cast and checks it within the analysis, in which the connector then has no rule.
- **Fix:** The catalog adds `AddJarRules` to the analyzer by reflection. They apply only from the next statement on, because the analyzer lists its rules before it loads a catalog.
- **Test:** `RowChangeTest.assignsAReorderedStructWithoutTheExtension`, which expects only its first statement to fail.
