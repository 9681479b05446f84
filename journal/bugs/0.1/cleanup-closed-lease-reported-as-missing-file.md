# A row change with a closed lease reported a missing file

Model-made directed tests of 9b1592aa found it.

**Symptom.** A job that was paused beyond its lease failed with "Object does not exist" instead of restarting.

**Cause.** Only a commit noticed the closed lease, and a read of a deleted file came first.

**Fix.** After a failed read, `RowChangeJob` renews its lease, and restarts if the log refuses that. Under an open lease it reports the original failure. This costs one log write for a failed job. Compaction does not use this code.

**Test.** `ClosedLeaseTest`.
