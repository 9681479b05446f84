# A replay of `foreachBatch` read its own commit

- **Found by:** A model tester.
- **Symptom:** A stream anti-joined the table `seen`, and its function wrote `seen` and then `events`. After a crash between the two, `events` never got those rows.
- **Cause:** The replay read `seen` at its head, which had the first write, and so had no rows.
- **Fix:** `PinReplayReads` searches the history of each static table for the micro-batch's source id, and reads the version before that commit. A replay thus reads the history since its micro-batch was planned. A write without a batch id now gets the original rows again too. The version cannot serve a query that was defined on other columns, as the test with a replaced table shows. Commit 6a28fa52 then read the head, as it did after a commit of another job.
- **Second fix:** The replay now reads the earlier version after such commits too, and `ReplayChecks` refuses only a remaining write to that same table. If the version is unusable, planning fails, because a function that tests `isEmpty` would never reach a write that could be refused. The batch ids show an own commit that the history has lost.
- **Failed attempt:** Reading the earlier version after commits of other jobs, without that refusal, [lost their updates](streams-pinned-replay-loses-update.md).
- **Test:** `ReplayReadTest`.
