# pyiceberg overflows an imported INT96 timestamp

- **Found by:** A model tester.
- **Symptom:** pyiceberg 0.11 reads an imported INT96 value of 9999-12-31 as 1816-03-29. On `/iceberg-v3` it fails on any INT96 column.
- **Cause:** It lets pyarrow decode INT96 as 64-bit nanoseconds, with reader options that no table metadata affects.
- **Fix:** None. [The experiment](../../../experiments/reader-defects/try_catalog_changes.py) declared the column as `timestamptz_ns`, after which pyiceberg failed on it in both formats. After `compact --all`, both were right.
  A refusal at import was not built: the manual promises the import of Spark's default encoding, and 9999-12-31 is a common value there.
- **Test:** `test_imported_int96_beyond_the_nanosecond_range` in `testing/interop/test_reader_defects.py`, an expected failure.
