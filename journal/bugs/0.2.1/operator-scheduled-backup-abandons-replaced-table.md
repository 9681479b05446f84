# A scheduled backup abandoned the replica of a replaced table

- **Found by:** Model-made tests of the fixes to 0b923a3e.
- **Symptom:** After `drop users; rename users_new users`, `backup users` started a second replica. The first kept all rows after the source's purge, and `promote users` found two replicas.
- **Cause:** A backup knew only the current directory of its name.
- **Fix:** It also updates the replicas from the same source whose last copy had that name, without a pin. That copies the drop and applies its erasure. If the table was renamed instead, its replica takes the new name, and a warning asks for a backup of its own. `promote` passes over a replica that has released the name.
- **Regression:** At first, any damaged state in the target failed that search, and the backup with it (`fix2-damaged-replica-stops-other-backups`). It is a warning now.
- **Cost:** For a renamed table, or one in a namespace, each start lists the target and reads each replica's state.
- **Test:** `BackupTest.updatesTheReplicaOfTheTableThatARenameHasReplaced`
