# A read waited for a slow plan without a deadline

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** `getSnapshot()` took four times its request timeout.

**Cause.** Its deadline began only after its wait for a repeated plan of the same handle.

**Fix.** One timeout covers the wait and the read. Releasing the read early was rejected, because it could starve the plan.

**Cost.** Such a read fails with `TableUnavailableException`.

**Test.** `TableHandleTest.endsAReadThatWaitsForASlowPlanWithinTheRequestTimeout`.
