# `verify` did not read a checkpoint's batch parts

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It passed with one missing.
- **Cause.** Only a lookup read them.
- **Fix.** It checks the checksum of every index and block, and names the damaged object.
- **Test.** `VerificationReportTest.namesEachObjectOfTheCheckpointUntilARequestedOneReplacesIt`
