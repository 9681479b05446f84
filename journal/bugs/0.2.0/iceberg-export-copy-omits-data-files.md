# A copy of a standalone export had no data files

Found by model-made tests of 6a28fa52.

- **Symptom.** The file list of Iceberg's `rewrite_table_path` had none of a standalone export's data files.
- **Cause.** An entry's `snapshot_id` was the version that added its file. The procedure lists only the files of snapshots that the table has.
- **Fix.** It is the version for which the manifest was written. The sequence numbers still give the version that added the file.
- **Test.** `TableMetadataTest.attributesEveryFileOfAStandaloneExportToItsSnapshot`
