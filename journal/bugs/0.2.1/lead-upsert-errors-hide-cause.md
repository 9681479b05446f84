# The errors of failing and abandoned upserts hid their causes

- **Found by:** Model-made tests of the fix for [fix4-failing-upsert-never-times-out](fix4-failing-upsert-never-times-out.md).
- **Symptom:** After repeated storage errors, an upsert's timeout named only `DEADLINE_EXCEEDED`. `Catalog.close()` failed pending asynchronous upserts with a bare `IllegalStateException`.
- **Cause:** The message had the last attempt's problem, which is usually the call's own deadline. And a closed client refuses to open the next lease.
- **Fix:** The message has the last four distinct problems. A batch that fails after the closure of its catalog, and began before it, gets `CommitOutcomeUnknownException`, since it may have been sent. A later call still gets `IllegalStateException`.
- **Cost:** None.
- **Test:** `SequencerBacklogTest.doesNotRestartTheTimeoutOfABatchAfterAFailedAttempt`, `QueuedBatchTest`.
