# A moved server accepted a batch of which it had only the first file

- **Found by** a model tester.
- **Symptom.** A batch that was in progress while the warehouse was copied committed a file that the copy lacked.
- **Cause.** [The store check](log-moved-server-accepts-missing-file.md) looked up one object, which could be older than the copy.
- **Fix.** An unverified server looks up every staged list and every inline file that the commit adds.
- **Cost.** One HEAD for each of those objects, in a client's first commit to a server process.
- **Test.** `OtherStoreTest.deniesABatchOfWhichAMovedServerHasOnlyTheFirstFile`
