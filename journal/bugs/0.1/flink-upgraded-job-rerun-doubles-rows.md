# flink-upgraded-job-rerun-doubles-rows

- **Found by:** A model tester. 9b1592aa has it too.
- **Symptom:** A job that was upgraded or changed at a savepoint doubled its rows when it then started without state.
- **Cause:** It kept its stored writer id, so the table had no trace of its fingerprint.
- **Fix:** Before its first rows, it records that id in an empty batch under its fingerprint. A start without state checks those ids too. Changing to the derived id instead
  would refuse the restore of two existing jobs with one fingerprint.
- **Cost:** One empty version for each change of a job.
- **Test:** `RerunTest.refusesAStartWithoutStateOfAJobThatWasChangedAtASavepoint`.
