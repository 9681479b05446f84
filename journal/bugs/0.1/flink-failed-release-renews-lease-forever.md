# flink-failed-release-renews-lease-forever

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A lease whose release failed during an outage stayed open after the job had finished.
- **Cause:** The committer tried once, and the writer kept renewing the lease.
- **Fix:** The committer repeats failed releases in the background until it closes.
- **Cost:** One thread for each committer that has received a batch.
- **Test:** `BatchCommitterTest.repeatsAFailedReleaseWithoutAnotherBatch`.
