# A requested checkpoint inherited a damaged part

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `verify` failed in the same way after five runs of `tablelog checkpoint`.
- **Cause.** Parts were reused unread.
- **Fix.** A requested checkpoint reads the current one first, and rewrites everything after damage. Cost: that read.
- **Test.** `VerificationReportTest.namesEachObjectOfTheCheckpointUntilARequestedOneReplacesIt`
