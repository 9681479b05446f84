# A default write in `foreachBatch` repeated its rows

- **Found by:** A model-made review of 6a28fa52.
- **Symptom:** A function appended without options, and failed afterwards. The replay appended the rows again.
- **Cause:** A write without a batch id is new work each time.
- **Fix:** Such a write is refused unless it sets `no-batch-id`. Deriving an id from the order of the writes was rejected, because a function may branch or use threads.
- **Test:** `ForeachBatchTest.refusesAStatementWithoutABatchIdUnlessTheSessionOptsOut`.
