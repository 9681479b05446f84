# backup-paused-copier-stores-erased-file

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A paused `backup` stored a file after another had erased it in the replica, and later runs left it.
- **Cause:** A sweep was due only after a baseline that no sweep had recorded.
- **Fix:** After each pass, also a failed one, a copier compares the published baseline with that of the head that it copied. If another copier has published a newer one, it clears the sweep's record in `backup_state`, which also keeps a running sweep from being recorded, and sweeps.
- **Cost:** One GET for each pass that copies. The sweep after such an overlap reads the whole log.
- **Limit:** If the resumed copier is killed between its late upload and that check, the object stays until the next sweep, as does a late upload of any writer. After a promotion, that is the table's full sweep.
- **Test:** `BackupTest.sweepsTheObjectsThatAPausedCopierStoresAfterTheirErasure`.
