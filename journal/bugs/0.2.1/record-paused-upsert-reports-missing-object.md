# A paused upsert reported a missing object

**Found by** model-made tests of 0b923a3e.

**Symptom.** A client was paused until cleanup had closed its lease and deleted a file that it was about to read. Its upsert failed with "Object does not exist".

**Cause.** The sequencer began a new transaction only after a `LeaseClosedException`. Its three attempts could also all take prepared leases that the same pause had closed.

**Fix.** After a missing object it renews the lease, which throws if that has closed. It then discards the prepared transactions, and starts again.

**Test.** `SequencerTest.startsAgainIfAFileWasDeletedAfterItsLeaseClosed` and `commitsAfterAllOfItsPreparedLeasesHaveClosed`.
