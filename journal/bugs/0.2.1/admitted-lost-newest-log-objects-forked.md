# admitted-lost-newest-log-objects-forked

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With the newest 33 log objects lost, a query returned 8 of 40 rows, and an append reused a version.
- **Cause:** Only `verify` compared the hint with the packs and the leases' directories.
- **Fix:** Every opening does so when the hint is beyond the head, and so does a probe after an idle minute. A slow or failed listing counts as no evidence. `tablelog checkpoint` still accepts the loss, by writing the hint first.
- **Cost:** None with a valid hint. A wrong one costs a GET and two listings, for at most 5 s.
- **Limit:** The loss of the at most 15 objects after the hinted one leaves no such evidence.
- **Test:** `LogGapTest.refusesALogThatHasLostItsNewestObjects` and `opensAnUndamagedLogWithAHintBeyondItsEndWhileListingsFail`, and `LogLossCommandTest`.
