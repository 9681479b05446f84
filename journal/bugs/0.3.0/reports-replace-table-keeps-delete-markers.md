# A truncated table ignored the reload of deleted keys

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** After `TRUNCATE` or `CREATE OR REPLACE`, a reload with lower sequence values silently lacked the keys that had markers.
- **Cause:** Statements never removed a marker file.
- **Fix:** A statement without a source whose condition is true removes them all, also those that arrive or move while it runs.
- **Test:** `StatementMarkerTest.clearsAllMarkersWithoutACondition`, and Spark's `SequenceColumnTest`.
