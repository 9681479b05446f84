# Streams of one Spark Connect session share their batch settings

- **Found by:** Model-made tests of the fixes after 0b923a3e.
- **Symptom:** Two `foreachBatch` functions each set `spark.tablelog.writerId` and `spark.tablelog.batchNumber`, and run an `INSERT`. One stream commits under the other's writer id, and one fails for lack of a batch number. By the code, a crash after such a commit duplicates the micro-batch; that was not run.
- **Cause:** Under Spark Connect, each function gets the client's one session, not the query's clone. `BatchIds` reads and unsets the settings there.
- **Fix:** A function's write refuses the settings of a session from which another active `foreachBatch` stream was started. A setting does not show which function made it, so the writes cannot be made to succeed. Refusing only while both functions run would miss one that has set its writer id and returned.
- **Cost:** Such a stream needs write options or a session of its own, even if the other stream uses no settings.
- **Script:** It requires both streams to succeed, and so reports the refusal. A copy with a session for each stream passes through Spark Connect.
- **Test:** `SharedBatchSettingsTest`. Its functions share the outer session of a classic application, instead of using Spark Connect.
