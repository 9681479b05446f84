# fix12-kafka-copy-is-taken-for-repetition

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** Rows of a deferrable key were lost when a transaction added rows with `COPY`, and then deleted or moved the duplicates. The loss after a move was a regression of a refusal.
- **Cause:** The rows of one `COPY` share an LSN, which the sink took for a repetition.
- **Fix:** [That mechanism](../0.3.0/kafka-deferrable-key-loses-row.md) is undone. The move is invalid again, and deletes of the older rows keep the newest.
- **Open:** A delete of the new row still loses the older one, as after an `INSERT`.
- **Test:** `KeyUpdateTest.refusesToMoveCopiedRowsAwayFromSharedKeys` and `keepsTheLastOfThreeRowsOfAKey`. `restoresTheDisplacedRowIfTheNewOneIsDeletedFirst` is the expected failure.
