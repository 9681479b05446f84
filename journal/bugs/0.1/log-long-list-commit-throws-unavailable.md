# A commit of a long list failed with an undocumented exception

- **Found by** a model tester.
- **Symptom.** In an outage, `importFiles` threw `TableUnavailableException`, on which a caller does not retry.
- **Cause.** The failure to open the lease of the staged list was not translated.
- **Fix.** Every failure of that path is translated into an outcome of a commit.
- **Cost.** None.
- **Test.** `CommitOutcomeTest.reportsAnUnknownOutcomeIfALongListGetsNoLease`
