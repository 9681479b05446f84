# Old Polars counts no rows on `/iceberg-v3`

**Still open.** Found by a model-made comparison of readers.

- **Symptom.** `scan_iceberg(table).select(polars.len())` is 0 for a table with a deletion vector. Selecting the rows is right.
- **Cause.** A defect of the reader. These are the counts of 99 live rows, with pyiceberg 0.11.1:

  | Table | Polars 1.38.1 | Polars 1.44.2 |
  |---|---|---|
  | `/iceberg` | 99 | 99 |
  | `/iceberg-v3` | 0 | 99 |
  | Format 3, written by Iceberg 1.12 | 0 | 99 |

- **Why it stays.** Both versions load the table through pyiceberg, with identical headers, so the catalog can neither refuse the old one nor serve it format 2. The default catalog is unaffected.
- **Test.** `test_count_with_deletion_vectors` in `interop/test_reader_defects.py`, expected to fail with Polars 1.33 and 1.38.
