# flink-same-sql-gets-other-fingerprint

- **Found by:** A model tester. 9b1592aa doubles every such rerun.
- **Symptom:** **Open.** Unchanged SQL counts as another job if it ends with `LIMIT` and its parallelism changes from or to 1, or after its `filesystem` source gained a partition.
- **Cause:** The fingerprint included the sink's own exchange, and the planner stores the listed partition directories in the source.
- **Fix:** Exchanges are omitted, but the fingerprints still differ. Omitting the chaining strategy too failed as well, so a further cause is unknown.
  No fix was built for partitions: the source does not have the table's root, so omitting `KEY=VALUE` directories would also refuse daily
  loads whose path or filter names another day.
- **Cost:** None.
- **Test:** `RerunTest.comparesNoExchanges`. `SqlTest.refusesABlindRerunAtAnotherParallelism` and `RerunTest.recognizesAFileSourceWithAnotherPartition` are expected to fail.
