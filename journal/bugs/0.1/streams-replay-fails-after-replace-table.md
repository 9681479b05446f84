# A replay failed after its table was replaced

- **Found by:** A model-made review.
- **Symptom:** After `REPLACE TABLE`, the replay of a `foreachBatch` write without a source id failed at every restart with `VersionUnavailableException`.
- **Cause:** `MicroBatch.madeCommit` read the commit's time from the history, which covers only the current incarnation, while batch ids outlive it.
- **Fix:** `Table.readCommitTime` reads the log entry, as the check of a duplicate's operation does.
- **Cost:** One more method in the client.
- **Test:** `ForeachBatchTest.comparesCheckpointWithACommitThatPrecedesAReplacement`.
