# A denied read throws the store's own exception

- **Found by:** A model-made history check of 0889cb68, with injected 403 responses.
- **Symptom:** One direct upsert and one purge threw `StorageException`, which is no documented outcome of a commit. The other 219 calls that reported such a response threw a `TablelogException`. The upsert did not commit.
- **Cause:** The future of `commitBatchAsync` has the sequencer's failure untranslated; the blocking call throws a `TablelogException`. The purge was reading a log object, and its path was not traced.
- **Fix:** `commitBatchAsync` translates its failure as the blocking call does. Purges, `runOnce` and repairs translate the failures of storage, and of the core, whose `ServiceException` a repair also threw.
- **Test:** `DeniedReadTest`, and `StorageFailureTest`, which denies each further request of a purge and a repair.
