# The store proofs of ended servers stayed for ever

- **Found by:** A model-made review of the fixes to 0b923a3e.
- **Symptom:** Each server process left an object in `catalog.log/store_proofs/`, which every catalog write then lists.
- **Cause:** Nothing deleted them.
- **Fix:** After its first proof, a server deletes those that are over a day older. A running server writes its own again for each request.
- **Cost:** Three requests for each server process, and the right to delete there, without which the objects stay.
- **Test:** `StoreProofWriterTest`
