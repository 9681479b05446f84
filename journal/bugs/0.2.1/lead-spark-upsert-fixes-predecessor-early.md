# An upsert failed after a lower batch of its writer

- **Found by:** Model-made tests and reviews of 0b923a3e.
- **Symptom:** Batch 3 failed with `PredecessorException` if batch 2 committed during its query.
- **Cause:** The write fixed its predecessor before the query ran.
- **Fix:** It names none. The log still refuses a batch below a committed one.
- **Test:** `UpsertTest.acceptsOnlyALowerBatchOfItsWriterDuringItsQuery`.
