# require-batch-id blocked catch-ups and the adoption

Model-made tests of 0b923a3e found it.

**Symptom.** `adopt` fenced the source, and was then refused for lacking a batch id.

**Cause.** `BatchIdRule` did not exempt the steps of a migration.

**Fix.** It exempts them, because a step is conditional on its read version.

**Test.** `SourceFenceTest.followsAndAdoptsWhileBatchIdsAreRequired`.
