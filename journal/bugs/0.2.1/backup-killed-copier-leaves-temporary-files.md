# backup-killed-copier-leaves-temporary-files

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A killed `backup` left each file of over 4 MiB that it was copying in the temporary directory.
- **Cause:** The copier did not use a locked `ScratchDirectory`, which later processes delete.
- **Fix:** That class has moved to the client, and each pass copies through one. The `tablelog-backup-*` files of 0.2.0 have no lock, so nothing shows that their copier has ended, and the operator deletes them.
- **Cost:** A pass with a large file lists the temporary directory once.
- **Test:** `BackupTest.copiesALargeFileThroughADirectoryThatLaterProcessesDelete`
