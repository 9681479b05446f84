# Concurrent checkpoints failed a purge

Found by model-made directed tests of 9b1592aa.

- **Symptom.** "The current checkpoint has not been loaded yet".
- **Cause.** A checkpoint that was published during the load of its predecessor caused an error, which the eraser did not retry.
- **Fix.** It counts as a lost race, after which the eraser tries again.
- **Test.** `ErasureTest.yieldsToACheckpointThatIsPublishedWhileAnotherLoads`
