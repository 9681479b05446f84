# Old Polars counts no rows on `/iceberg-v3`

**Still open.** Found by a model-made comparison of readers.

- **Symptom.** `scan_iceberg(table).select(polars.len())` is 0 for every table, with or without deletion vectors. Selecting the rows is right.
- **Cause.** These versions leave any table of format 3 to pyiceberg, and ask it for no column. pyiceberg then returns no row, in either format. These are the counts of 99 live rows, with pyiceberg 0.11.1:

  | Table | Polars 1.38.1 | Polars 1.44.2 |
  |---|---|---|
  | `/iceberg` | 99 | 99 |
  | `/iceberg-v3` | 0 | 99 |
  | Format 3, written by Iceberg 1.12 | 0 | 99 |

- **Attempts.** [The experiment](../../../experiments/reader-defects/try_catalog_changes.py) changes the responses of a real server in a proxy, and counts the same 99 rows.

  | Attempt | Polars 1.33.1 and 1.38.1 | Polars 1.44.2 |
  |---|---|---|
  | Format 3 with position deletes instead of vectors | 0 | 99 |
  | Vectors in a table that declares format 2 | 0 | 99 |
  | The whole export of format 2 | 99 | 99 |

- **Why it stays.** The declared format alone selects the defective code, so no response in format 3 is counted correctly. The last attempt is what `/iceberg` serves. All versions of Polars send pyiceberg's headers, so `/iceberg-v3` would have to serve it to every pyiceberg client.
  That breaks programs that rely on the documented format: `table.metadata.next_row_id` then raised `AttributeError`.
- **Test.** `test_count_with_deletion_vectors` in `testing/interop/test_reader_defects.py`, expected to fail with Polars 1.33 and 1.38.
