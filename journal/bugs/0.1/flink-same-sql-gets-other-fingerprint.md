# flink-same-sql-gets-other-fingerprint

- **Found by:** A model tester. 9b1592aa doubles every such rerun.
- **Symptom:** Unchanged SQL counted as another job if it ended with `LIMIT` and its parallelism changed from or to 1, or after its `filesystem` source gained a partition.
- **Cause:** The planner stores the listed partition directories in the source. And Java serialization writes a repeated string instance as a reference, so the hash
  depended on which equal column names the planner happened to share. Omitting exchanges and the chaining strategy had therefore failed; a comparison of the two byte streams showed it.
- **Fix:** Each operator is serialized alone, with one instance for equal strings. A file source is named by its paths without partition directories, and a job records the
  range of those. A start without state is refused if its range overlaps a recorded one, so loads of different days still run.
- **Cost:** One empty commit for each range. Disjoint sets of partitions whose ranges overlap need a `writer-id`.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `SqlTest.refusesABlindRerunAtAnotherParallelism`.
