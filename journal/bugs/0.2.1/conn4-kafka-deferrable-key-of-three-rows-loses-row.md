# conn4-kafka-deferrable-key-of-three-rows-loses-row

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** After two inserts under one deferrable key, the deletes of the two older rows left the table without a row.
- **Cause:** The displaced keys were a set, so the first delete ended the displacement.
- **Fix:** The sink counts the displaced rows of each key within a commit.
- **Cost:** A move of the newest row is also invalid while the second of two older rows remains.
- **Test:** `KeyUpdateTest.keepsTheLastOfThreeRowsOfAKey`.
