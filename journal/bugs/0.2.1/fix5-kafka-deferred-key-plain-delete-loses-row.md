# fix5-kafka-deferred-key-plain-delete-loses-row

- **Found by:** Model-made tests of 11640130.
- **Symptom:** A delete or update of a displaced row hit the row that had taken its key.
- **Cause:** Only deletes of an update of the key were compared.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.keepsARowWhileTheDisplacedOneIsUpdatedAndDeleted`.
