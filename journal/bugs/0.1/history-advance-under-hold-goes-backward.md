# An advance under a hold returned an old head

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** `advanceReadVersion()` moved to a version before a commit that the same handle had acknowledged during the hold.

**Cause.** It took the head from the refusal without comparing it with the handle's highest version.

**Fix.** It reads a newer version in that case.

**Cost.** Up to two round trips within such a hold.

**Test.** `TableHandleTest.advancesUnderAHoldToItsOwnLatestCommit`.
