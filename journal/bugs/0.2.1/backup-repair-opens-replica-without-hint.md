# backup-repair-opens-replica-without-hint

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `repair` gave a replica without its hint a real one. The replica then took a commit, which its promotion overwrote.
- **Cause:** `repair` read the guard only under the guard's hint, and an opening from a hint ignored it.
- **Fix:** Both always read `log/1`, and fail on the guard. `backup` stores a missing hint again, for earlier releases.
- **Cost:** An opening waits for `log/1`, which it already requested. Other failures of that read are still tolerated.
- **Test:** `LogLossCommandTest.writesNoHintIntoAReplica` and `BackupTest.refusesAReplicaWhoseHintNamesAStoredObject`.
