# One missing file failed all batches of a group

**Found by** model-made tests of 0b923a3e.

**Symptom.** Batches for other partitions failed whenever they shared a group with one that needed a missing file. Through a server, the affected writer got an unknown outcome after its whole timeout.

**Cause.** The sequencer bisected only after invalid values and damaged files, and reported every storage error as undecided.

**Fix.** It bisects after every permanent storage error, but not during an outage. A missing object is a final failure, once a renewal has shown that the lease was open.

**Test.** `SequencerTest.failsOnlyTheBatchThatNeedsAMissingFile` and `BatchRulesTest.reportsAMissingDataFileAsAFinalFailure`.
