# flink-batch-job-lease-expires

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** Cleanup deleted the files of a batch job that ran for longer than its lease timeout.
- **Cause:** Only a writer renewed its lease, and in batch mode writers end long before the commit.
- **Fix:** `LeaseRenewal`: in batch mode each running writer renews all leases of its run, and in streaming mode the aggregator renews those of
  finished writers.
- **Cost:** Each such task lists the leases six times in a timeout, and each batch writer once more at its end. A time in which no task of the sink
  runs still counts as downtime.
- **Test:** `LeaseTest.renewsTheLeaseOfAFinishedWriterWhileAnotherOneRuns`.
