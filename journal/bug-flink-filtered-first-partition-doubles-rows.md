# flink-filtered-first-partition-doubles-rows

- **Found by:** A model tester.
- **Symptom:** **Open.** The rerun of an unchanged `UNION ALL` writes the rows of `datagen` or `VALUES` again, once the filter of the other branch matches a `filesystem` partition.
- **Cause:** Flink prunes the empty branch, so the first job has one source. Only a job with several sources records each of them alone, and `VALUES` never is.
- **Failed attempt:** A single source was recorded too, with the hash of all operators as its `PartitionRange`. That refused the rerun with `datagen`, but not with `VALUES`, which unrelated statements share.
  It also gave each such job a `register job` commit and a third open lease, probably that commit's. Two tests of `LeaseTest` failed, one of them after waiting 300 s for the leases to close.
  `RecoveryTest.writesEachRowOnceThroughFailures` failed on the extra commit. Releasing that lease has not been tried.
- **Test:** `SqlTest.refusesARerunThatGainsASecondSource` is expected to fail.
