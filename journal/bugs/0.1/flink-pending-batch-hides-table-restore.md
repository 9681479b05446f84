# flink-pending-batch-hides-table-restore

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A submission that was refused because of a table restore committed its pending batch, and the next submission succeeded with 400 of
  1,000 rows.
- **Cause:** Only the aggregator checked, while the committer, another task, committed the restored batch.
- **Fix:** The committer runs the same check before it commits a batch of another submission. The owner of the batch's leases shows the submission, so
  the stored state is unchanged and a failover after a deliberate restore continues.
- **Cost:** A few reads before the first commit of an attempt.
- **Test:** `RestartCombinationsTest`, whose 36 cases cover state, writer id, table restore and a former job that is dead or alive. Nine failed
  before.
