# backup-killed-after-rename-promotes-former-name

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After a `backup` was killed between two chunks, `promote` checked a former name, and did not create the table's namespace.
- **Cause:** Only the last chunk updated the name in `backup_state`.
- **Fix:** Each chunk publishes the name of its own end. The promotion takes the name from the published log, so it also handles the states of 0.2.0.
- **Cost:** The promotion loads the published state once more.
- **Test:** `BackupTest.promotesUnderThePublishedNameIfTheStateHasAFormerOne`.
