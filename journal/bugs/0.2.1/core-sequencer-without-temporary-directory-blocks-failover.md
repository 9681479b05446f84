# A sequencer's full temporary directory caused no failover

**Found by** model-made tests of 0b923a3e.

**Symptom.** Every large upsert of the tables whose first server could not create temporary files failed, although the second server was healthy.

**Cause.** `BatchResponses` reported an `UncheckedIOException` as a final failure of the batch.

**Fix.** It is undecided, so the client tries the next server, and the message says that the path is the sequencer's. With one server, the error now comes after the request timeout.

**Test.** `BatchResponsesTest.leavesABatchUndecidedAfterALocalFailureOfTheSequencer`.
