# log-import-alias-scheme-bypasses-checks

- **Found by:** A model tester.
- **Symptom:** `Table.importFiles` with an `s3a://` location passed the checks for an earlier import and for another table's files. Queries of the table then failed.
- **Cause:** Those checks and the readers know only `s3://` and plain paths.
- **Fix:** Both Java import methods respell `s3a://` and `file:` URIs first.
- **Cost:** None.
- **Test:** `CatalogTest.importsALocationUnderTheSpellingThatReadersOpen`.
