# With Spark Connect, `cache` of a joined table refused an exact replay

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** A function joined a cached table, and failed between two writes. After a change of that table, every restart was refused.
- **Cause:** The plan that Spark normalizes for its cache counted as a query of the client's session.
- **Fix:** `PinFunctionReads` ignores it, as in a classic session.
- **Test:** `FunctionReplayTest.resumesASparkConnectFunctionThatJoinsACachedTable`.
