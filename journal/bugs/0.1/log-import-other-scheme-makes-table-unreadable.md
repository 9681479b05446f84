# log-import-other-scheme-makes-table-unreadable

- **Found by:** A model tester of the fix of `log-import-alias-scheme-bypasses-checks`.
- **Symptom:** `Table.importFiles` accepted `s3n://` or `hdfs://`, skipped its checks, and left a table that no query could read.
- **Cause:** Any URI was valid, but readers open only paths and `s3://`.
- **Fix:** Other schemes are refused.
- **Cost:** A program that read such files itself can no longer import them.
- **Test:** `CatalogTest.refusesAnImportUnderASchemeThatNoReaderOpens`.
