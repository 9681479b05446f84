# flink-new-writer-id-fences-other-job

- **Found by:** A model tester, by reading the fix of `flink-outdated-savepoint-after-new-writer-id`. No release had it.
- **Symptom:** Two jobs shared a writer id. The one that failed got its own, was restarted before its first new rows, and then made the other fail. No row was lost.
- **Cause:** Only the committer's memory recorded that another job had the former id, so after a restart it committed a fence under that job's next number.
- **Fix:** The committer records this in an empty batch whose id derives from both writer ids, and looks for it before a fence. If the job has no pending batch that
  conflicts, nothing tells the other job from its own predecessor, and the fence stays, as the manual says.
- **Cost:** One empty version in such a recovery.
- **Test:** `WriterIdTest.keepsAJobRunningWhenAnotherJobStopsSharingItsWriterId`.
