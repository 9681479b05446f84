# A reader of update versions misses restored rows (open)

The manual admitted it.

**Symptom.** A job that selects `_last_updated_sequence_number > N` on `/iceberg-v3` misses the rows that a restore or revert brings back.

**Cause.** Those rows keep their former update version, as after a rollback of Iceberg's own table.

**Why no export can fix it.** A reader takes a manifest's sequence number only for a row whose file stores no update version. Every compacted, updated or reverted row stores one, and a restore writes no data file.
A restore of a deletion vector also returns only some rows of a file, for which the manifest has one number. So the remedy would make `restore` rewrite the table's changed files, and would take from a second revert the version by which it finds its rows.
That remedy was not built. The change feed reports these rows, and the deleted ones, which such a job misses too.

**Failed attempt.** A prototype exported the snapshot's version as the sequence number of a manifest's entries, the highest that Iceberg allows. Iceberg 1.12's Parquet reader then gave the restore's version, 4, for the rows of an appended file.
For a compacted file that version 6 restored, the manifest had 6, but the rows still had 2 and 3. So a table that has been compacted stays wrong, while the prototype also reports the unchanged rows of a rewritten manifest as updated. It was discarded.

**Test.** `IcebergCatalogTest.givesRestoredRowsANewSequenceNumber`, an expected failure.
