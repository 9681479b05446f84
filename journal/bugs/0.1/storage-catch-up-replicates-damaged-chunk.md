# storage-catch-up-replicates-damaged-chunk

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** With one damaged chunk file, replacing the two other disks in turn lost the chunk, while every node reported ready.
- **Cause:** A replica returns a damaged chunk without a body, and `CatchUp` installed the answer of the first peer that had the highest ballot.
- **Fix:** Catch-up asks every peer with that ballot until one has the body. If all of them answer without it, it logs the key and stores nothing.
  Waiting instead would block the group for ever after a crash between the removal of a chunk file and its record.
- **Cost:** None. A node still does not repair its own damaged chunk; reads use another replica.
- **Test:** `ProposalTest.copiesAChunkFromAnyPeerThatHasItIntact`.
