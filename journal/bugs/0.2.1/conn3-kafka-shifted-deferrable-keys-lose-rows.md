# conn3-kafka-shifted-deferrable-keys-lose-rows

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** `UPDATE steps SET ordinal = ordinal + 1` on a deferrable key left one of five rows.
- **Cause:** The delete of a key followed the create of another row with that key, and removed that row.
- **Fix:** If a row took an occupied key in the same transaction and batch, a delete or update whose old image differs from that row has no effect. A move with an equal image is invalid.
  A move is also invalid if its image differs from the stored row and its transaction began in an earlier batch. A first attempt compared every move with the stored row, which refused valid ones.
- **Open:** [kafka-deferrable-key-loses-row](../0.3.0/kafka-deferrable-key-loses-row.md).
- **Cost:** A lookup for a commit in which one transaction creates a key and changes it again.
- **Test:** `KeyUpdateTest`.
