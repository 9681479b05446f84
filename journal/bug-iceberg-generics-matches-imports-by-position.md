# `IcebergGenerics` matches imported columns by position

**Still open.** Found by the model-made interoperability tests.

- **Symptom.** A column of an imported file without field ids has the values of another column.
- **Cause.** In Iceberg 1.12, `GenericReader` does not pass the table's name mapping to the Parquet reader, which then gives the file's nth column the id n.
- **Why it stays.** An export cannot renumber its fields, because Tablelog's own files store the ids, and imported files can differ in their column order. The load is the same request as that of every other Java reader, so it cannot be refused alone.
  [The comparison](../experiments/reader-defects/compare_plain_tables.py) gets 20, 21 and 22 for the ids 10, 11 and 12 after Iceberg's own `add_files`.
- **Test.** `IcebergReaderTest.matchesImportedColumnsByNameInIcebergGenerics`, expected to fail.
