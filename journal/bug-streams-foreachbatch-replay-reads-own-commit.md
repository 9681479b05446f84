# A replay of `foreachBatch` read its own commit

**Partly open**, if before the restart that version expires, the table is replaced, or a column is renamed, replaced or made nullable. So it is after `ADD JAR`, and if the first write has its own `source-id`.

- **Found by:** A model tester.
- **Symptom:** A stream anti-joined the table `seen`, and its function wrote `seen` and then `events`. After a crash between the two, `events` never got those rows.
- **Cause:** The replay read `seen` at its head, which had the first write, and so had no rows.
- **Fix:** `PinReplayReads` searches the history of each static table for the micro-batch's source id, and reads the version before that commit. A replay thus reads the history since its micro-batch was planned. A write without a batch id now gets the original rows again too. The version cannot serve a query that was defined on other columns, as the test with a replaced table shows. The replay then still reads the head, because a refusal would also stop functions that have no write left.
- **Test:** `ReplayReadTest`, in which `givesTheRemainingWriteTheOriginalRowsAfterAReplacement` is expected to fail.
