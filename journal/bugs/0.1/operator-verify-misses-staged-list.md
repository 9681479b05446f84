# `verify` missed a lost staged list

Found by model-made directed tests of 9b1592aa.

- **Symptom.** It passed while time travel and the change feed failed.
- **Cause.** It read only the removals of retained entries.
- **Fix.** It reads every staged list of the current table, redacted copies included, and the stored retention. Cost: one request for each part.
- **Test.** `VerificationReportTest.namesEveryObjectThatAnAnswerNeeds` and `namesADamagedStoredRetention`
