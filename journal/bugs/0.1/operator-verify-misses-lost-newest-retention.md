# The loss of the newest stored retention went unnoticed

- **Found by** reading the code, and reproduced in a test.
- **Symptom.** After the loss of the newest `retention_<n>`, `verify` passed, and cleanup used the previous, shorter period.
- **Cause.** Only a later object of the series proved a loss, and no other object had the period.
- **Fix.** The `_barrier` marker repeats the period. A reader uses it if the original is absent, and `verify` reports an object whose marker exists.
- **Not covered.** The loss of both objects leaves no trace. The barrier in the log cannot serve as one, because `StoreClock` writes the same empty record. An object of 9b1592aa gets its marker in the first pass that is given a retention above 7 days. The table property `retention` is in the log, and has neither limit.
- **Cost.** One more GET for each series that a pass reads.
- **Test.** `VerificationReportTest.namesTheLostNewestRetentionAndKeepsItsPeriod`
