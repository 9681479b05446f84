# A refusal for another lease stopped the renewal of a handle's own

Found by a model tester.

- **Symptom.** Cleanup deleted a running append's file.
- **Cause.** Every `LeaseClosedException` counted as the closure of the commit's own lease.
- **Fix.** That lease is [retired instead](log-live-lease-not-renewed.md).
- **Test.** `LeaseExpiryTest.renewsTheSharedLeaseWhileAppendsCommitFilesOfAnother`
