# A standalone export survives a purge

- **Found by** a model tester.
- **Symptom.** A purge was complete and had no delay, while a manifest under `iceberg/` kept a deleted value as a bound.
- **Cause.** Neither cleanup nor the purge listed that prefix.
- **Fix.** The purge reports the delay `STANDALONE_EXPORT` with its location, is incomplete, and exits with 1. A first fix only named the export, and still reported `complete`. `--delete-standalone-export` declares that no catalog uses it, and deletes it.
- **Why that is not the default.** A log record of each export would say no more than the listing does. Registering the export in another catalog writes nothing to the store. An abandoned export and a table in use therefore have the same objects, and deleting them could destroy that table. Rewriting a manifest in place breaks its readers too, because manifest lists record its length, and the other catalog copies the bounds into its own manifests. An export without bounds would still hold partition values, which Iceberg requires.
- **Cost.** One listing for each purge. No purge is complete until the directory is deleted.
- **Test.** `PurgeTest.isIncompleteWhileAStandaloneExportExists`, and `PurgeCommandTest.deletesAStandaloneExportOnlyOnRequest`
