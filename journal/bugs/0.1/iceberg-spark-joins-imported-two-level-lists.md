# Iceberg joined the two-level lists of adjacent rows

- **Found by:** A model tester.
- **Symptom:** After the import of a file from Spark's `writeLegacyFormat`, Iceberg's Spark reader returned `[0, 10, 1, 11, 2, 12]` for `[0, 10]`, or failed.
- **Cause:** Iceberg 1.12 misreads that layout. Import accepts only what every engine reads, but its test files had one row each, which hid the defect.
- **Fix:** Import refuses every two-level list. For files that are already imported, [the catalog refuses Iceberg's Java clients](../../decisions/misread-files.md) until `compact --all` rewrites them.
- **Attempts for those files:** [The experiment](../../../experiments/reader-defects/try_catalog_changes.py) imports such a file with 9b1592aa, and changes the responses of a real server in a proxy. pyiceberg reads that table correctly, and so does Spark if it omits the list.

  | Attempt | Result |
  |---|---|
  | Disable the vectorized reader, or declare the elements required | The same joined list. |
  | Omit the elements from the name mapping | Spark fails on the list, and pyiceberg now fails too. |
  | Read the imported footers, and refuse the load | Every read of the table fails, including the correct ones. |
  | `compact --all` | All readers are right. |

  No change of the catalog made Spark return the lists, so the refusal depends on the client.
- **Cost:** Such files must be loaded with Spark, also by users who have no Iceberg reader. Unfinished imports check their files again.
- **Test:** `ForeignFilesTest.refusesTwoLevelListButReadsEarlierImport`, and `separatesTwoLevelListsOfAdjacentRowsInIceberg`.
