# A sink could not switch between appends and upserts after a crash

- **Found by:** Model-made tests and reviews of 0b923a3e.
- **Symptom:** If its last micro-batch was committed but not recorded, every restart failed with an operation mismatch.
- **Cause:** The sink looked the duplicate up under its new operation.
- **Fix:** A commit with the micro-batch's own source id is a duplicate under any operation.
- **Test:** `StreamRecoveryTest.switchesBetweenAppendsAndUpsertsAfterAnUnrecordedCommit`.
