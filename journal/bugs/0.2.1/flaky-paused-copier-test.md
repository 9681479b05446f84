# flaky-paused-copier-test

- **Found by:** A CI run on a saturated machine.
- **Symptom:** `BackupTest.sweepsTheObjectsThatAPausedCopierStoresAfterTheirErasure` found all 200 erased files in the replica.
- **Cause:** The test paused only one attempt of a write. The client hedged that write, so the copier finished, and the test checked the replica before the erasure had run.
- **Fix:** Every write of the paused key waits for the erasure. The assertions and the product are unchanged.
- **Test:** With 12 concurrent runs on 3 cores, the first run failed before the fix, and 938 of 938 passed after it.
