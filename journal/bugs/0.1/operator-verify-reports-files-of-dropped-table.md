# `verify` reported a dropped table's files

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A new, empty table was called damaged.
- **Cause.** The oldest checked version ignored the incarnation.
- **Fix.** Files are expected only from the table's creation on.
- **Test.** `VerificationReportTest.ignoresTheFilesOfADroppedTable`
