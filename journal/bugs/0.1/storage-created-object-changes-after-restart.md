# storage-created-object-changes-after-restart

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** An object that had been read was replaced by a competing create after a node returned with an older disk.
- **Cause:** Two nodes that copied the same unchosen entry gave it equal marked ballots, which then formed a read quorum without a round in the new
  epoch.
- **Fix:** A marked ballot never counts towards unanimity (`Votes`), so the first read runs a full round. Marking is idempotent, so restarts do not
  copy such entries back and forth.
- **Cost:** None beyond that round.
- **Test:** `ProposalTest.choosesAValueBeforeReturningItFromTwoUnconfirmedCopies`.
