# flink-scans-read-different-versions

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** Two bounded scans of one table in a SQL statement could read different versions.
- **Cause:** Each source loaded its own head when it was created.
- **Fix:** When Flink translates the statement, each scan takes the head that its thread loaded last.
- **Cost:** None.
- **Test:** `SourceTest.readsOneVersionInAllScansOfAStatement`.
