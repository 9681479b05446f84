# A second driver replaced the state of the one that committed

**Partly open:** for a snapshot that the earlier driver's executors write, and outside S3 or with another checkpoint file manager for a task that is paused between its check and its rename.

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With two live drivers, a nondeterministic `dropDuplicates` emitted a key twice.
- **Cause:** Both drivers write the same state files, and only a loser that reached its commit recorded that.
- **Fix:** `StateAttemptLog` orders the attempts by exclusively created files. A replay takes the next entry before its tasks, and the attempt that commits takes the next after its commit, so an earlier driver cannot commit unnoticed beside a later one. The file manager lets only the run of the last entry replace a state file. If the state can differ, it also wraps a manager that the user has set.
- **Remainder:** Hadoop's rename has no condition on the file that it replaces, so no check can be atomic with it. Spark's state checkpoint format 2 gives each attempt its own files, but the connector cannot choose it for an existing checkpoint.
- **Not built:** An attempt id in the commit. A batch's source id must be equal in all attempts, and a commit has no other field for it.
- **Cost:** One write and one deletion in each micro-batch whose state can differ, a listing at the start of a stateful run, and outside S3 an existence check for each state file. A replay that dies between its commit and its entry makes the next one need `acceptInexactReplay`.
- **Test:** `ConcurrentDriversTest`. Its former expected failure copied state files by hand, which no driver does; two real drivers replace it. `refusesTheStateOfTheDriverThatLostTheCommit` uses a manager that makes every check stale, because the check stops that driver's tasks first. `keepsThatStateFromATaskThatIsPausedAfterItsCheck` is expected to fail.
