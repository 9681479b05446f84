# fix5-kafka-deferrable-unique-key-loses-rows

- **Found by:** Model-made tests of 11640130.
- **Symptom:** A shift of a deferrable table key that was not the source's primary key lost rows.
- **Cause:** Only creates and deletes were compared, and these events are updates.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.shiftsAKeyThatIsNotTheSourcesPrimaryKey`.
