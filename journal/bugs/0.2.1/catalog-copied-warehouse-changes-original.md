# catalog-copied-warehouse-changes-original

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A client of a copied bucket found the original's server in the copied list, and its `upsert` and `drop` changed the original.
- **Cause:** Discovery compared only the locations, and the stores were compared only for commits with objects.
- **Fix:** Before it sends a listed server any commit, a client asks it to raise a number in an object, and reads that object from its own store. A copy lacks the new number. The client then treats the server like one of another warehouse. For reads, see `fix-write-outage-blocks-reads`.
- **Cost:** One PUT and one GET for each listed server when a client starts. Each such server process leaves one small object.
- **Limit:** A server of 0.2.0 gives no proof, and is used as before. So is a server that the client was configured with.
- **Test:** `OtherStoreTest.sendsNothingToTheListedServerOfTheOriginal`.
