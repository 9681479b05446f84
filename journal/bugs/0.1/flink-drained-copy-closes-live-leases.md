# flink-drained-copy-closes-live-leases

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** Draining an idle second copy of a job closed the first copy's leases, whose next checkpoint could then never commit.
- **Cause:** The end of the input released the leases of the restored run, although no batch had fenced that run.
- **Fix:** Without rows, the end of the input releases only leases of its own run. A stop with a savepoint releases those of the stopping run, so an
  ordinary resumption leaves none.
- **Cost:** If a cancelled job is resumed and finishes without another row, its former leases stay until their timeout. The sink cannot tell that job
  from a running one.
- **Test:** `LeaseTest.keepsTheLeasesOfARunningJobWhenItsIdleCopyIsDrained` and `leavesNoLeaseAfterAStopWithASavepoint`.
