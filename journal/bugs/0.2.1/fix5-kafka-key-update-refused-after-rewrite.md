# fix5-kafka-key-update-refused-after-rewrite

- **Found by:** Model-made tests of 11640130.
- **Symptom:** After `ALTER TABLE` had rewritten values, each update of a key was invalid. A regression.
- **Cause:** Every move compared its old image with the stored row, even if no row could have displaced it.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.movesARowWhoseOldImageDiffersFromTheStoredOne`.
