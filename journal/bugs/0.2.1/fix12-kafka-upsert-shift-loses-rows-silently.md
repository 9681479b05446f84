# fix12-kafka-upsert-shift-loses-rows-silently

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** In `upsert` mode, a shift of a deferrable key lost rows that were equal or differed only in an array. A regression of a refusal.
- **Cause:** A displaced row with equal scalar values counted as a repetition.
- **Fix:** The tombstone is invalid again, and the error [names a declaration](conn4-kafka-flattened-key-update-replay-fails-task.md).
- **Test:** `KeyUpdateTest.refusesTheTombstoneOfAnEqualDisplacedRowInUpsertMode`.
