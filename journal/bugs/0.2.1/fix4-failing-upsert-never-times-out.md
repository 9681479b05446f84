# An upsert never timed out while its sequencer failed repeatedly

- **Found by:** Model-made tests of the fix for [upsert-starvation](../0.3.0/upsert-starvation.md), whose commit 01d8cff8 caused it.
- **Symptom:** While storage answered 500 for data files and the log worked, an upsert through a server waited without end.
- **Cause:** Each retry of the failed batch began a transaction, which counted as progress and restarted the client's timeout.
- **Fix:** `SequencerService` remembers the calls with an undecided attempt, and reports no progress for them. The rule is not in the client, which also gets `undecided` at a failover, after which a slow sequencer or a reservation must still extend the timeout.
- **Cost:** After one failed attempt, a slow sequencer has only the rest of the timeout for that call. It remembers up to 32,768 calls for 10 minutes.
- **Test:** `SequencerBacklogTest.doesNotRestartTheTimeoutOfABatchAfterAFailedAttempt`.
