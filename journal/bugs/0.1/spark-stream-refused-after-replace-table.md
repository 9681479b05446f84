# Streams could not start after `REPLACE TABLE`

- **Found by:** A model tester.
- **Symptom:** A query failed at each start if a default writer id had committed before a replacement with other columns.
- **Cause:** The [registration of such writers](spark-stream-without-fingerprint-doubles-rows.md) read their first commit from the history, which ends at a replacement.
- **Fix:** It uses the lookup of duplicates, which compares the operation across replacements.
- **Test:** `StoredCheckpointTest.resumesUnderANewWriterIdAfterItsSinkWasReplaced`.
