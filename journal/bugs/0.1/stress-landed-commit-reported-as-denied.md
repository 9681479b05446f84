# A landed commit was reported as denied

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The committer's response was lost, and a standby with other tokens denied the copy. The caller got `PermissionDeniedException` for a commit that
had landed.

**Cause.** One server's answer was taken for the outcome of all copies.

**Fix.** `CallHistory` counts the copies of all passes. While another may have landed, a rejection counts as that server's own error: the call waits for the
other copies, and otherwise ends as unknown. A failed read about a duplicate is unknown too. The only copy's rejection is still reported as such.

**Cost.** A wrong token is reported as an unknown outcome if it coincides with a failover.

**Test.** `ServerRouterTest` and `CommitOutcomeTest`.
