# A replay was refused after a skipped SQL write

**Found by** model-made tests of b13562ee.

**Symptom.** With Spark Connect, a `foreachBatch` function ran `MERGE` or `INSERT` with a row from the driver that had the current time. Its replay was refused, although the remaining write did not use that row. So was that of a classic function that collected the statement's result. This regression of 2e22e890 is in no release.

**Cause.** Spark copies the tags of a command to its result, which Spark Connect always executes. The skipped statement's inputs thus counted as those of a query, on which every later write may depend.

**Fix.** `StreamingQueries.listStatementNodes` follows `SKIPPED_INPUTS` only from a command.

**Cost.** None.

**Test.** `FunctionReplayTest.resumesAfterCollectingTheResultOfASkippedStatement`.
