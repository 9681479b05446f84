# A purge expired a version after its retention was raised

- **Found by** a model tester.
- **Symptom.** On a table with an Iceberg export, `retention=30d` was acknowledged during a purge, which then deleted a retained version's file.
- **Cause.** Revoking the exports yields a newer head. The pass combined its old policy with that head's definition version. The revocations had no condition.
- **Fix.** `RetentionPolicy` holds the conditions of the state from which it was loaded. The `retain` record and the revocations before it carry them.
  After any concurrent `alter`, expiry waits for the next pass.
- **Test.** `RetentionTest.keepsAnExportedVersionWhoseRetentionIsRaisedDuringAPurge`.
