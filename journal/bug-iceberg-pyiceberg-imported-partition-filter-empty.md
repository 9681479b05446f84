# pyiceberg misses imported rows under a filter by an unselected partition column

**Still open.** Found by a model tester.

- **Symptom.** `scan("region = 'eu'", selected_fields=("id",))` returns no row.
- **Cause.** It supplies partition values only for selected columns, and evaluates the filter on the column's one default.
- **Attempts.** [The same four](bug-reports-pyiceberg-widened-column-filters.md).
- **Test.** `interop/test_reader_defects.py`, expected to fail.
