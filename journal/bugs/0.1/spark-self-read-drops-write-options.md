# An INSERT that read its target ignored its WITH options

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `INSERT OVERWRITE t WITH ('replaceWhere' = 'p = 1') SELECT ... FROM t` deleted all other partitions, and a batch id in `WITH` did not prevent a second commit.
- **Cause:** Spark 4.1.2 and 4.2.0 resolve the query first, and give the target the cached relation of that read, with the read's options. Spark 4.1.4, which the connector is compiled and mostly tested with, does not.
- **Fix:** `ResolveWriteTargets` resolves each target in a separate analysis, before Spark does, and gives it the statement's own options. After `ADD JAR`, changes and caching are [refused](../../decisions/spark-session-rules.md).
- **Test:** `WriteCombinationsTest`, whose run on Spark 4.2 covers this case.
