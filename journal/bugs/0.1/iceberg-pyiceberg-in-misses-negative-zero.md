# pyiceberg's `IN` misses -0.0

- **Found by:** A model tester's lead, reproduced by a model developer.
- **Symptom:** **Open.** `x in (0, 7)` omits the rows of -0.0, and `not in` returns them. `x = 0` is right.
- **Cause:** pyiceberg filters with pyarrow's `isin`, which distinguishes the two zeros. The same filter on a pyarrow table in memory, without any catalog or file, omits -0.0 too.
- **Fix:** None is possible in the export: the reader has read the row, and drops it itself. Storing 0.0 instead would change the value.
- **Test:** `test_negative_zero_is_in_a_list_with_zero` in `testing/interop/test_reader_defects.py`, expected to fail.
