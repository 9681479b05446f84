# `IcebergGenerics` matches imported columns by position

**Still open.** Found by the model-made interoperability tests.

- **Symptom.** A column of an imported file without field ids has the values of another column.
- **Cause.** In Iceberg 1.12, `GenericReader` does not pass the table's name mapping to the Parquet reader, which then gives the file's nth column the id n.
- **Attempts.** [The experiment](../../../experiments/reader-defects/try_catalog_changes.py) changes the responses of a real server in a proxy. The table has the columns `a` and `b`, and its imported file has `b` first.

  | Attempt | Result |
  |---|---|
  | Renumber the exported fields by the imported file's positions | All readers are right until the first append. Tablelog's own file stores the original ids, so `IcebergGenerics`, Spark and pyiceberg then all return its `b` as `a`. |
  | Refuse the load by its headers | `IcebergGenerics` fails, and so does Spark, whose headers are identical and whose answer was right. |
  | `compact --all` | All readers are right. It copies all imported data, so it stays the operator's choice. |

- **Why it stays.** The reader picks a column by its exported id alone. That id would have to be 2 for the imported file and 1 for the appended one, and a scan has one schema for all files.
  [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) gets 20, 21 and 22 for the ids 10, 11 and 12 after Iceberg's own `add_files`.
- **Test.** `IcebergReaderTest.matchesImportedColumnsByNameInIcebergGenerics`, expected to fail.
