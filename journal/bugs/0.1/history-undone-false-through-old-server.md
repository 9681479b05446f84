# An undone batch was not reported through an old server

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** Its rerun had `undone: false`.

**Cause.** That server lists no restores, which the client took for an empty list.

**Fix.** The client [reads the log](known-k08-undone-flag-expires.md).

**Cost.** Through such a server, a duplicate reads all later entries.

**Test.** `CommitOutcomeTest.reportsAnUndoneBatchThroughAServerThatListsNoRestores`.
