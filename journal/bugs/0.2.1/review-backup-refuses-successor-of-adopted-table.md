# review-backup-refuses-successor-of-adopted-table

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `backup` refused for ever a table that was created in the directory of a dropped, adopted one.
- **Cause:** The header keeps its sources after a drop.
- **Fix:** It refuses only while a retained version belongs to the adopted table. Until then, the cleanup of a promoted replica could delete files that the source retains.
- **Cost:** One read of the oldest version for each copy of such a table.
- **Test:** `BackupTest.copiesTheSuccessorOfAMigratedTableOnceThatHasExpired`.
