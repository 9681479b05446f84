# fix-write-outage-blocks-reads

- **Found by:** A model-made test of the fixes to 0.2.0.
- **Symptom:** While the store failed PUTs, a new client with a token could not read through a listed server.
- **Cause:** The fix of `catalog-copied-warehouse-changes-original` made every request and ping wait for the server's proof, which is a write.
- **Fix:** Only commits need the proof. Without it, a read is accepted if the client's store has the server's newest log object of that table, and no later one. Reusing an older proof would be wrong, because a copy can hold it.
- **Cost:** Until the proof succeeds, each read adds a read of the head and two storage requests. The first request waits up to 2 s for the proof.
- **Test:** `OtherStoreTest.readsWithoutAProofOnlyWhileTheHeadsAreEqual`.
