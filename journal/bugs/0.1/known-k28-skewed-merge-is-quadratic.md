# A merge on a repeated key took quadratic time

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** An insert-only merge of 200,000 rows with one key, into as many, did not finish.
- **Cause:** The join evaluated the `ON` condition for every pair.
- **Fix:** If only equalities relate the two rows, `RepeatedKeys` reuses a key's matches for the later rows of a file. Other conditions are still evaluated for every pair with an equal key, and so are target rows that match nothing before the first that does. Stopping at the first match was rejected without being built: the planner needs the exact match count of each source row to undo the matches of rows that a concurrent commit removes, and a condition that rarely holds needs every pair in any engine. A key with over 10 billion pairs in one file is refused at its first target row, unless only equalities relate the rows.
- **Test:** `RowChangeTest.comparesARepeatedKeyOnceForEachRow` and `refusesMergeThatWouldCompareTooManyPairs`, and the planner's `SerialEquivalenceTest`.
