# A failed `INSERT WITH SCHEMA EVOLUTION` altered the table

- **Found by:** A model tester.
- **Symptom:** On Spark 4.2, the statement's task failed, and the added and widened columns remained.
- **Cause:** `EvolveSchemas` did not know this syntax, so Spark altered the table during analysis.
- **Fix:** The rule applies the changes in the write's commit, and clears Spark's flag. It finds the flag by name, because the connector is compiled for 4.1.
- **Test:** `WriteOptionsTest.evolvesTheSchemaInTheCommitOfAnInsert`, on Spark 4.2.
