# A valid upsert was refused for the former partitioning

**Found by** model-made tests of 0b923a3e.

**Symptom.** Just after `alter --partition-by`, a busy sequencer refused a batch for a partition value that the table no longer has.

**Cause.** The file writer threw on the old read version of a prepared transaction, and that failure was final without a confirmation of the head.

**Fix.** After such a failure the sequencer reads the head, and starts again if the definition has changed. The script that found it built its batch before the alteration, which `ChangeBatchBuilder` now refuses, so a copy builds it for a table without the transform.

**Test.** `SequencerTest.judgesABatchByThePartitioningOfTheHead`.
