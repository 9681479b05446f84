# Spark Connect tied local rows to a later collection

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** A job created two DataFrames of collected rows, merged one, collected a sum, and merged the other, which undid a commit.
- **Cause:** The client sends a local relation only with the statement that uses it, when the sum has replaced the first collection.
- **Fix:** The client numbers its DataFrames as it creates them, and the server tags each plan with that id. `CollectedReads` ties local rows to its state after the last collection with a lower id.
- **Remainder:** If the later collection is of a DataFrame that precedes the rows, both orders of events send equal requests. That is part of [`spark-row-change-from-collected-rows`](../open/spark-row-change-from-collected-rows.md).
- **Cost:** A session keeps that state for its last 10,000 collections.
- **Test:** `EarlierReadTest.tiesLocalRowsOfSparkConnectToTheCollectionsWithLowerPlanIds` and the test after it.
