# With Spark Connect, a function that read its target could not restart

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** A function read `max(id)` of its target, appended to it, and failed. Every restart was refused.
- **Cause:** The function's own commit counted as a change, and any changed table was refused at the function's return, in case it had skipped a write.
- **Fix:** Its own commits do not count for a query without the micro-batch's DataFrame. A changed table that a replay cannot pin, also that of a checkpoint, refuses only a write that is really made.
- **Cost:** [`spark-replay-reads-unpinned-table`](../open/spark-replay-reads-unpinned-table.md).
- **Test:** `FunctionReplayTest.resumesASparkConnectFunctionThatReadsItsTarget` and `resumesAfterTheOnlyWriteFromATableThatItCannotPin`.
