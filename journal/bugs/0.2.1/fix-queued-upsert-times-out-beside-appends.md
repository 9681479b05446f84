# An upsert that waited for a turn timed out beside appends

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** Behind a rewrite reservation, an upsert failed after its request timeout if appends conflicted with it.

**Cause.** A conflict is answered before the reservation is checked, and only `retry_after_ms` counted as a delay.

**Fix.** A refusal that reports an earlier reservation, or a wait for the budget of holds, counts too.

**Cost.** None.

**Test.** `BatchRulesTest.waitsForATurnBeyondTheRequestTimeoutBesideConflictingAppends`.
