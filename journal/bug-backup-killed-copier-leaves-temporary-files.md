# backup-killed-copier-leaves-temporary-files

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A killed `backup` leaves each file of over 4 MiB that it was copying in the temporary directory.
- **Cause:** The copier does not use a locked `ScratchDirectory`, which later processes delete.
- **Fix:** None yet. That class is in a module that depends on the client, and has to move below it first. No attempt was made.
- **Cost:** None.
- **Test:** `BackupTest.copiesALargeFileThroughADirectoryThatLaterProcessesDelete`, an expected failure.
