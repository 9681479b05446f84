# pyiceberg misses imported rows under a filter by an unselected partition column

**Still open.** Found by a model tester.

- **Symptom.** `scan("region = 'eu'", selected_fields=("id",))` returns no row.
- **Cause.** It supplies partition values only for selected columns, and evaluates the filter on the column's one default.
- **Attempts.** [The same four](reports-pyiceberg-widened-column-filters.md).
- **Without Tablelog.** [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) gets no row either, after Iceberg's own `add_files`. The default is the only input that a catalog controls. It is one value for all files, and is sent before the filter is known, so it cannot equal both `'eu'` and `'us'`.
- **Test.** `testing/interop/test_reader_defects.py`, expected to fail.
