# storage-catch-up-stops-after-write-error

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** After one failed chunk write, a node kept running and never voted.
- **Cause:** Installing entries was the only step of catch-up without a retry, and its exception ended the thread.
- **Fix:** Each page is retried as a whole, and a failed write removes its temporary file.
- **Cost:** None.
- **Test:** `ProposalTest.continuesItsCatchUpAfterAFailedChunkWrite`.
