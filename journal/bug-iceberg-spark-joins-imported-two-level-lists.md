# Iceberg joined the two-level lists of adjacent rows

- **Found by:** A model tester.
- **Symptom:** After the import of a file from Spark's `writeLegacyFormat`, Iceberg's Spark reader returned `[0, 10, 1, 11, 2, 12]` for `[0, 10]`, or failed.
- **Cause:** Iceberg 1.12 misreads that layout. Import accepts only what every engine reads, but its test files had one row each, which hid the defect.
- **Fix:** Import refuses every two-level list. **Open for files that are already imported**, until `compact --all` rewrites them: the reader takes the layout from the file, and the log does not record which files have it.
- **Cost:** Such files must be loaded with Spark, also by users who have no Iceberg reader. Unfinished imports check their files again.
- **Test:** `ForeignFilesTest.refusesTwoLevelListButReadsEarlierImport`, and the expected failure `separatesTwoLevelListsOfAdjacentRowsInIceberg`.
