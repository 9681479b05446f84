# flink-outdated-savepoint-after-new-writer-id

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** After a deployment that added a writer id was rolled back, its savepoint was accepted again, and 400 rows were doubled.
- **Cause:** Nothing was recorded under the former writer id, so its state never became outdated.
- **Fix:** Before the first batch of a new writer id, the sink commits an empty batch under the former id's next number. Until then its state keeps
  the former id, so the stored format is unchanged, and a deployment without rows can be rolled back. Committing the first rows under the former id
  instead would leave a job with one batch unprotected under its new id.
- **Cost:** One empty version for each change of writer id.
- **Test:** `WriterIdTest.refusesASavepointOnceALaterDeploymentHasCommittedUnderAnotherWriterId`.
