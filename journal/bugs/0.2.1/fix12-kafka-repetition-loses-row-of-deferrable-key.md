# fix12-kafka-repetition-loses-row-of-deferrable-key

- **Found by:** Model-made tests of c6fb10b3.
- **Symptom:** Three rows shared a key, and the two older ones were deleted. When Debezium repeated the transaction, the sink deleted the newest.
- **Cause:** Repeated inserts counted as one displacement at most.
- **Fix:** Each insert over a stored row [counts](conn4-kafka-deferrable-key-of-three-rows-loses-row.md), whether or not it is repeated.
- **Test:** `KeyUpdateTest.keepsTheLastOfThreeRowsOfAKey`.
