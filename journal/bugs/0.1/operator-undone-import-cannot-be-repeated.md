# An undone import could not be repeated

- **Found by** model-made tests of 9b1592aa.
- **Symptom.** After a restore had undone an import, the log refused every import that overlapped its location.
- **Cause.** `import_locations` only grows.
- **Fix.** After that refusal, `--rewrite` reads the log. If restores that have not been reverted undid every overlapping import, it copies all files, and commits them with `repeats_import`. That request conflicts with a later restore or overlapping import. A committer of 0.2.0 refuses it, so the client closes the copies' lease before it reports a refusal, and no delayed copy can land.
- **Failed attempt.** A prototype added the files in place again. After a change of `statistics.column-count`, a path had two content hashes, and `restore` refused the version of the first import.
- **Cost.** A copy of the files, and a read of the whole log. Without `--rewrite`, the import is still refused, and the error names the option.
- **Tests.** `RowCommandsTest.repeatsAnUndoneImportWithCopies` and `restoresTheFirstOfTwoImportsOfALocation`; `RepeatedImportTest`, with two seeded bugs. No test has a committer of 0.2.0.
