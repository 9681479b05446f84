# log-list-writer-ids-throws

- **Found by:** A model tester.
- **Symptom:** `listWriterIds("")` threw on a table with a commit without a batch id. The method is new since 9b1592aa.
- **Cause:** A page's bound was built as a `BatchId`, which refuses reserved and long ids.
- **Fix:** The bound is a plain key, and generated ids are left out of the result.
- **Cost:** None.
- **Test:** `RetryTest.listsWriterIdsBesideGeneratedOnesAndUpToTheLengthLimit`.
