# Spark Connect ties local rows to a later collection

**Open**, as part of `spark-row-change-from-collected-rows`.

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** A job created two DataFrames of collected rows, merged one, collected a sum, and merged the other, which undid a commit.
- **Cause:** The client sends a local relation only with the statement that uses it, when the sum has replaced the first collection.
- **No fix was built:** The server gets the same requests from a valid loop that computes each write from its latest collection. If no collection replaced an earlier one, a retry after a conflict could never pass. The manual names the order and the declaration that avoid the loss.
- **Test:** `EarlierReadTest.refusesCollectedRowsThatBecomeADataFrameAfterAWriteAndACollection` has the server's order of events, and is expected to fail.
