# A batch committed after its retry had been refused

**Found by** model-made tests of 0b923a3e.

**Symptom.** A batch timed out in a paused sequencer, and a second server refused its retry. The first sequencer resumed and committed it over a newer value.

**Cause.** A call fenced only its own copies before a refusal, and not those of earlier calls for the same batch.

**Fix.** Before `ChangeBatchCall` reports any failure other than an unknown outcome, it closes the leases of earlier copies and looks the batch up. It also closes them before it commits the batch in its own process. A copy whose fencing failed is now tracked too. [The copies of other processes](core-rerun-refused-while-killed-run-commits.md) need more.

**Test.** `BatchRulesTest.keepsATimedOutBatchFromCommittingAfterItsRetryWasRefused`.
