# Two options of `purge` ignored a dropped table of the name

- **Found by** a model-made review of the fixes to 0.2.0.
- **Symptom.** A table was dropped, and another was renamed onto its name. The dropped table's export or source kept `purge NAME` incomplete. `--delete-standalone-export` printed "Deleted the standalone export" and deleted nothing, and `--list-source-files`, which the warning advised, printed nothing.
- **Cause.** The delays covered all directories of the name, and both options only the current one.
- **Fix.** Each warning has the command with its directory. The deletion is reported only if the table's own directory had an export.
  It does not extend to other directories: another catalog may use that export, and it may be a renamed successor's.
- **Failed attempt.** Listing the sources of all directories of the name was undone. It named a live file that the current table had imported from the dropped one's root (`fix11-list-source-files-names-live-file`), and failed for a role of one table (`fix11-list-source-files-denied-by-dropped-table`).
- **Cost.** None.
- **Tests.** `SourceErasureTest.namesTheSourceFilesOfATableThatWasDroppedWithTheName` and `PurgeCommandTest.reportsNoDeletionOfTheStandaloneExportInAnotherDirectory`.
