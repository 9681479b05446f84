# A replay is refused after the function's own write without a batch id (open)

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** With Spark Connect, a function read a watermark table, overwrote it with `no-batch-id`, and failed before its last write. Its replay is refused, which it was not at 29ddd95b.

**Cause.** The replay cannot read that table at its original version, and only a batch id shows that a commit was the function's own.

**Fix.** The refusal stays: another job's overwrite looks the same, and would lose rows. A batch id on that write settles it, which the manual now says. A classic session already refused this program. Storing the version of that commit in the checkpoint would identify it, but the replay's query would still return the new watermark, and a remaining write that filters by it [would lose rows](spark-replay-reads-unpinned-table.md).

**Cost.** Such a stream needs `acceptInexactReplay` once, or that batch id.

**Test.** `FunctionReplayTest.resumesASparkConnectFunctionThatHasOverwrittenItsWatermark`, an expected failure.
