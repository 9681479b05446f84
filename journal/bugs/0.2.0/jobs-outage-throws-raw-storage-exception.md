# A job threw the store's own exception

- **Found by** a model tester of 6a28fa52.
- **Symptom.** If an outage began while a compaction or a delete read data, the call threw `StorageException`, which is no `TablelogException`.
- **Cause.** Only the client's requests were translated.
- **Fix.** The entry points of jobs and of compaction translate it too.
- **Test.** `StorageOutageTest`.
