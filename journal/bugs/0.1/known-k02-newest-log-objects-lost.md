# `verify` accepted a log without its newest objects

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Half of the rows were gone, although the hint named a later object.
- **Cause.** Only a later log object counted as evidence.
- **Fix.** `verify` reports a hint beyond the head if a pack or the objects of an unopened lease confirm it. The hint alone is not enough: the format allows a wrong one, and the simulation injects it. [Every opening makes this check](../0.2.1/admitted-lost-newest-log-objects-forked.md). A loss after the hinted object stays undetected.
- **Test.** `VerificationReportTest.reportsTheLossOfTheNewestLogObjectsUntilTheHintIsRemoved`
