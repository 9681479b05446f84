# flink-earlier-short-job-rerun-doubles-rows

- **Found by:** A model tester.
- **Symptom:** A job with checkpoints that 9b1592aa had run, and that ended before its first checkpoint, appended its input again on this release.
- **Cause:** A writer with a single final batch was taken for a job in batch mode.
- **Fix:** Every unregistered writer of an earlier release counts, because the two histories are equal.
- **Cost:** On a table that a batch job of an earlier release wrote without `writer-id`, new jobs with checkpoints need one.
- **Test:** `DefaultStreamTest.refusesANewStreamAfterBatchZeroOfADefaultId`, since [one default stream](../../decisions/stream-identity.md) has replaced the registration.
