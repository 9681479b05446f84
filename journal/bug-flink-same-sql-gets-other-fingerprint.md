# flink-same-sql-gets-other-fingerprint

- **Found by:** A model tester. 9b1592aa doubles every such rerun.
- **Symptom:** **Partly open.** Unchanged SQL counted as another job after a change of parallelism, or after its `filesystem` source gained a partition.
- **Cause:** The fingerprint included the sink's own exchange, and the planner stores the listed partition directories in the source.
- **Fix:** Exchanges are omitted. No fix was built for partitions: the source does not have the table's root, so omitting `KEY=VALUE` directories would also refuse daily
  loads whose path or filter names another day.
- **Cost:** None.
- **Test:** `RerunTest.comparesNoExchanges`, and `recognizesAFileSourceWithAnotherPartition`, which is expected to fail.
