# fix5-kafka-flattened-deferrable-key-loses-rows

- **Found by:** Model-made tests of 11640130.
- **Symptom:** In `upsert` mode, a shift of a deferrable key lost rows without an error.
- **Cause:** Tombstones were not checked. They have no old image, so one that follows a displacement is now invalid.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.refusesTheTombstoneOfADisplacedRowInUpsertMode`.
