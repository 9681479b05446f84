# `count(DISTINCT 1)` through Iceberg returns the row count

- **Found by:** A model tester's lead, reproduced by a model developer.
- **Symptom:** **Open.** Spark 4.1.2 with Iceberg 1.12 returned 8 for a table of 8 rows, with both kinds of planning, and also on a table that Iceberg wrote. `count(DISTINCT column)` is right.
- **Cause:** The aggregate is pushed down as `count(*)`, which Iceberg answers from the files' row counts.
- **Fix:** None was built. The catalog never sees the aggregate, and Iceberg takes the switch for that pushdown from the session or the read, not from the table.
- **Test:** `test_distinct_count_of_a_constant` in `interop/test_reader_defects.py`, expected to fail.
