# flink-early-failover-taken-for-rerun

- **Found by:** A model tester who tried to break the fix of `flink-rerun-without-state-appends`. No release had it.
- **Symptom:** The reload of an emptied table failed for good if another writer appended, and the job then failed over before its first checkpoint.
- **Cause:** Each attempt without state required an empty table again.
- **Fix:** The empty batch of such a start has the run's id, and later attempts of that run skip the checks.
- **Cost:** None.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced this mechanism: a reload after a restore needs a `writer-id`. See `RerunTest.requiresAWriterIdToReloadARestoredTable` and `acceptsAFailoverAndAResubmissionBeforeTheFirstCheckpoint`.
