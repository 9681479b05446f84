# backup-promoted-name-can-be-taken

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After the promotion of a renamed table, a process without access to the catalog created a second table with its name.
- **Cause:** The promotion did not release the name in the directory `NAME/`.
- **Fix:** [The claim](backup-swapped-tables-cannot-be-promoted.md) releases it. A rerun of `promote` does so for a table that 0.2.0 has promoted.
- **Cost:** `NAME/` then has a log, so the source's table in that directory can no longer get a replica in this warehouse.
- **Test:** `BackupTest.endsTheClaimOfTheDirectoryThatHasThePromotedName`.
