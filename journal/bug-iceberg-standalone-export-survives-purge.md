# `purge` did not name a standalone export

Found by a model tester.

- **Symptom.** A purge was complete and had no delay, while a manifest under `iceberg/` kept a deleted value as a bound.
- **Cause.** Neither cleanup nor the purge listed that prefix.
- **Fix.** The purge reports the delay `STANDALONE_EXPORT` with its location. It deletes nothing there, as with imported files, because another catalog may own the table and its new data files.
- **Cost.** One listing for each purge.
- **Test.** `PurgeCommandTest.namesAStandaloneExportAndKeepsIt`
