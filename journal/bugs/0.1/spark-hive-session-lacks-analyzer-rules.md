# A session with Hive support lacked the connector's analyzer rules

- **Found by:** A model developer, while running a fix in PySpark.
- **Symptom:** With Hive support, which Spark's shells enable by default, a failed `MERGE WITH SCHEMA EVOLUTION` left its new columns, `uuid(1)` ignored its seed, `mergeSchema` was refused, and a rerun after `ADD COLUMN` failed.
- **Cause:** Spark 4.1 and 4.2 build that session's analyzer without the hint rules of any extension. No test had Hive support.
- **Fix:** `InstallHintRules` sets the analyzer's field by reflection, when the session parses its first statement or analyzes its first DataFrame. Resolution rules were rejected, because they run after Spark has altered the table or refused the write.
- **Cost:** The session's parser has a wrapper, and the connector depends on the name of a private field.
- **Test:** `HiveSessionTest`, which removes the rules from an ordinary session. The Hive classes were used only in a run of PySpark 4.1.2.
