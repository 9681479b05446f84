# Streams of one Spark Connect session share their batch settings

- **Found by:** Model-made tests of the fixes after 0b923a3e.
- **Symptom:** Two `foreachBatch` functions each set `spark.tablelog.writerId` and `spark.tablelog.batchNumber`, and run an `INSERT`. One stream commits under the other's writer id, and one fails for lack of a batch number. By the code, a crash after such a commit duplicates the micro-batch; that was not run.
- **Cause:** Under Spark Connect, each function gets the client's one session, not the query's clone. `BatchIds` reads and unsets the settings there.
- **Fix:** None. **The bug is open, and no fix was attempted.** The connector could refuse the settings of a session that is not the query's own while another function runs. Write options are not shared.
- **Test:** `SharedBatchSettingsTest`, an expected failure. Its functions share the outer session of a classic application, instead of using Spark Connect.
