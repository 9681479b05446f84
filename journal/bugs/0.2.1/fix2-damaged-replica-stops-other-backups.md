# One damaged replica stopped the backups of other tables

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** With a damaged `backup_state` in the target, the backup of any table in a namespace failed.

**Cause.** The search for former replicas, which 9cf87b00 added, tolerated only a denial.

**Fix.** A damaged state is a warning; see [the first fix](operator-scheduled-backup-abandons-replaced-table.md).

**Cost.** None.

**Test.** `BackupTest`.
