# pyiceberg confuses null with empty and zero

**Still open.** Found by the model-made interoperability tests.

- **Symptom.** A null list of structs is returned as an empty one. An imported partition of 0 is returned as null, if the column also has an imported null partition.
- **Cause.** pyiceberg 0.11.1 rebuilds the list without its null mask, and replaces a false partition value by the column's one default.
- **Attempts.** [The same four](bug-reports-pyiceberg-widened-column-filters.md).
- **Test.** `interop/test_reader_defects.py`, and the case `nested` of `interop/test_readers.py`, both expected to fail.
