# storage-listing-repair-exhausts-heap

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** Twelve listings of 1,000 keys that one replica had missed ended the coordinating node with OutOfMemoryError.
- **Cause:** Every key of a page was repaired at once, and each repair and its result held the body.
- **Fix:** A node runs these repairs in 32 queues, and drops each body when its repair ends. Queued repairs fail together once the group has had no
  majority until their deadline.
- **Cost:** A listing with many such keys takes longer.
- **Test:** `ProposalTest.limitsTheBodiesThatConcurrentListingsRepair`.
