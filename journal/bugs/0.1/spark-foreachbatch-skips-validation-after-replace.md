# foreachBatch did not validate its reads of a replaced table

- **Found by:** A model tester.
- **Symptom:** A merge in `foreachBatch` lost an update that followed a concurrent `REPLACE TABLE`.
- **Cause:** A scan of the former incarnation counted as one of another table.
- **Fix:** Such a scan is a conflict. A replacement by the function itself validates the reads, so its later writes succeed.
- **Test:** `StreamRecoveryTest.validatesAntiJoinAfterItsTableWasReplaced`.
