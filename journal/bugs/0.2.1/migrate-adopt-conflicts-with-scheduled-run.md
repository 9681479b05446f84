# adopt failed beside a scheduled migrate

Model-made tests of 0b923a3e found it.

**Symptom.** Each attempt ended with a conflict, possibly after the fence.

**Cause.** A catch-up is conditional on its read version, and `adopt` did not repeat it.

**Fix.** `adopt` repeats each catch-up up to 100 times, and its attempts to fence have the same limit.

**Test.** `SourceFenceTest.repeatsACatchUpThatAScheduledRunOvertook`.
