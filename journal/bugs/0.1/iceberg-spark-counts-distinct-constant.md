# `count(DISTINCT 1)` through Iceberg returns the row count

- **Found by:** A model tester's lead, reproduced by a model developer.
- **Symptom:** **Open.** Spark 4.1.2 with Iceberg 1.12 returned 8 for a table of 8 rows, with both kinds of planning, and also on a table that Iceberg wrote. `count(DISTINCT column)` is right.
- **Cause:** The aggregate is pushed down as `count(*)`, which Iceberg answers from the files' row counts.
- **Fix:** None was kept. The catalog never sees the aggregate, so it can only prevent the pushdown of all counts. [The experiment](../../../experiments/reader-defects/try_catalog_changes.py) changes the responses of a real server in a proxy.

  | Attempt | Result |
  |---|---|
  | Table properties that disable the pushdown and all metrics | Still 8. Iceberg takes that switch from the session or the read. |
  | A row count of -1 in the manifests | Spark returns 1, but pyiceberg's `count()` returns -1. |
  | An empty position-delete file for the partition | Spark returns 1, and the counts of pyiceberg and Polars stay right. Every `count(*)` in Spark then opens the data files. |

  The last attempt gives the right answer in format 2. It was not kept because every table would then have delete files, although the manual promises that a copy-on-write table suits a reader without support for them. It was not run with Trino.
- **Test:** `test_distinct_count_of_a_constant` in `testing/interop/test_reader_defects.py`, expected to fail.
