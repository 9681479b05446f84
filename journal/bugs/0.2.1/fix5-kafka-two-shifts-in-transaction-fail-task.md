# fix5-kafka-two-shifts-in-transaction-fail-task

- **Found by:** Model-made tests of 11640130.
- **Symptom:** The second shift of a transaction failed the task.
- **Cause:** A key still counted as displaced after its former row had left.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.shiftsKeysTwiceInATransaction`.
