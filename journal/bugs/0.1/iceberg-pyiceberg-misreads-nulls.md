# pyiceberg confuses null with empty and zero

**Still open.** Found by the model-made interoperability tests.

- **Symptom.** A null list of structs is returned as an empty one. An imported partition of 0 is returned as null, if the column also has an imported null partition.
- **Cause.** pyiceberg 0.11.1 rebuilds the list without its null mask, and replaces a false partition value by the column's one default.
- **Attempts.** [The same four](reports-pyiceberg-widened-column-filters.md).
- **Without Tablelog.** [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) gets both wrong results from tables of Iceberg 1.12. The list is rebuilt from the data file alone. A partition of 0 and a null one both take the default, so no default is right for both.
- **Test.** `testing/interop/test_reader_defects.py`, and the case `nested` of `testing/interop/test_readers.py`, both expected to fail.
