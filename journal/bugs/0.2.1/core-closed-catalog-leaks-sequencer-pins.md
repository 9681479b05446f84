# A job that closed its catalog after upserts left pinning leases

**Found by** model-made tests of 0b923a3e.

**Symptom.** Each short Java job without servers left a lease with a timeout of an hour, so `purge` was incomplete.

**Cause.** A sequencer opens leases ahead, and `LeaseManager.close` did not wait for openings in flight. Their releases came after the engines had closed.

**Fix.** `close` waits for those openings and releases their leases, which can take one more log write.

**Test.** `RotatingLeaseTest.waitsForALeaseThatIsStillOpeningWhenItsManagerCloses`.
