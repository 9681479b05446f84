# changelog-invalid-value-fails-after-checkpoint

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A value that the table cannot partition failed an upsert job only after its checkpoint, which then could not commit.
- **Cause:** Partition values were first computed at the commit.
- **Fix:** `ChangeBatchBuilder` checks them, and map keys, when the writer adds a row. A batch that 0.2.0 left pending commits once the table has another partitioning.
- **Cost:** The writer computes each row's partition.
- **Test:** `UpsertLimitsTest.refusesAnInvalidPartitionValueInTheWriter`.
