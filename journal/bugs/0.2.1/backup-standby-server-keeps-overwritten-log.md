# backup-standby-server-keeps-overwritten-log

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After a killed `backup` and `promote --force`, a server that already ran in the standby showed discarded rows and forked the log.
- **Cause:** Its failed opening had cached the 24 log objects after the guard. The promotion overwrote the unpublished ones.
- **Fix:** A search from the start of a log reads `log/1` before any other object. An opening that meets the guard evicts the table's objects and baseline, after its probes have ended.
- **Cost:** One more round trip to open a table without a hint, which has under 16 log objects.
- **Test:** `BackupTest.forgetsTheUnpublishedLogObjectsOfAReplicaThatItTriedToOpen`.
