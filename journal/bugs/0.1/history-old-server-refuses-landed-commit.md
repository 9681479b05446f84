# A landed commit was reported as invalid

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After a lost response, a server of the previous release could not decode the copy. The caller got `IllegalArgumentException` for a commit that had
landed.

**Cause.** That of [the denied commit](stress-landed-commit-reported-as-denied.md). The client also forgot a request whose earlier call had an unknown
outcome.

**Fix.** The same count of copies. After an unknown outcome, only a refusal lets a write be modified again.

**Cost.** A malformed request is reported as an unknown outcome once if it coincides with a failover.

**Test.** `ServerRouterTest` and `CommitOutcomeTest.keepsARequestFrozenIfALaterCallIsRejected`.
