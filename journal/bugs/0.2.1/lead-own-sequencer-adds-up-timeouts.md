# A backlog took one request timeout for each group

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** During an outage, the last of eight groups in a process's own sequencer failed after eight request timeouts.
- **Cause.** Only the requests of a group had a deadline, and the queue had none.
- **Fix.** When the table has not answered a group, `BatchQueue` gives its failure to the batches that were already waiting when that group began. A timer for each batch would fail those of a slow but working sequencer, which a server's clients wait for too.
- **Cost.** Such a batch has an unknown outcome, even if the outage ends just then.
- **Test.** `SequencerTest.failsTheQueuedBatchesTogetherDuringAnOutage`
