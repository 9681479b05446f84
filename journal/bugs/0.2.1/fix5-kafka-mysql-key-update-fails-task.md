# fix5-kafka-mysql-key-update-fails-task

- **Found by:** Model-made tests of 11640130.
- **Symptom:** An update of a key was invalid if MySQL's snapshot and log spelled a JSON value differently. A regression.
- **Cause:** Every move compared its old image with the stored row, even if no row could have displaced it.
- **Fix:** Part of [the original one](conn3-kafka-shifted-deferrable-keys-lose-rows.md).
- **Test:** `KeyUpdateTest.movesARowWhoseOldImageDiffersFromTheStoredOne`.
