# A replay of `foreachBatch` read its own commit

**Partly open**, if before the restart other work changes the table's rows, the version before the commit expires, the table is replaced, a struct member is dropped, or a column is renamed, replaced or made nullable. So it is after `ADD JAR`, and if the first write has no batch id or its own `source-id`.

- **Found by:** A model tester.
- **Symptom:** A stream anti-joined the table `seen`, and its function wrote `seen` and then `events`. After a crash between the two, `events` never got those rows.
- **Cause:** The replay read `seen` at its head, which had the first write, and so had no rows.
- **Fix:** `PinReplayReads` searches the history of each static table for the micro-batch's source id, and reads the version before that commit. A replay thus reads the history since its micro-batch was planned. A write without a batch id now gets the original rows again too. The version cannot serve a query that was defined on other columns, as the test with a replaced table shows. The replay then still reads the head, because a refusal would also stop functions that have no write left.
- **Failed attempt:** Reading the earlier version after commits of other jobs too [lost their updates](bug-streams-pinned-replay-loses-update.md).
- **Test:** `ReplayReadTest`, in which `givesTheRemainingWriteTheOriginalRowsAfterAReplacement` and `givesTheRemainingWriteTheOriginalRowsAfterACommitOfAnotherJob` are expected to fail.
