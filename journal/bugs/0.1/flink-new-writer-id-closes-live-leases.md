# flink-new-writer-id-closes-live-leases

- **Found by:** A model tester who tried to break the first version of a related fix.
- **Symptom:** A job with its own writer id, started from a running job's savepoint, closed that job's leases.
- **Cause:** A regression in the first fix of `flink-outdated-savepoint-after-new-writer-id`, which also released the former id's leases. No release
  had it.
- **Fix:** A change of writer id releases only the leases of its own run.
- **Cost:** If a cancelled job resumes under another writer id, its former leases stay until their timeout, as in 9b1592aa.
- **Test:** `LeaseTest.keepsTheLeasesOfARunningJobFromWhoseSavepointAnotherWriterIdStarts`.
