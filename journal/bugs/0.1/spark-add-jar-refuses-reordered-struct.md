# After `ADD JAR`, a row change refuses a reordered struct

- **Found by:** A model tester.
- **Symptom:** `UPDATE` and `MERGE` fail without effect for a struct whose members are in another order, if they cannot be cast by position.
- **Cause:** Spark adds a positional cast and checks it within the analysis, in which the connector then has no rule.
- **Fix:** The catalog is [read-only after `ADD JAR`](../../decisions/spark-session-rules.md). Adding rules to the analyzer by reflection had fixed all but a session's first statement, because the analyzer lists its rules before it loads a catalog.
- **Test:** `AddJarTest`.
