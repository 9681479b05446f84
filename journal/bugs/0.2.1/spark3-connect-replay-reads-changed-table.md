# With Spark Connect, a replay's queries read the head

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** A function collected a table, or tested a join with `isEmpty`, and failed between two writes. After a change of that table, the replay lost rows.
- **Cause:** Such a query has neither the stream's session nor its thread, and is planned before its SQL execution begins.
- **Fix:** A query that uses the micro-batch is recognized by its plan, and reads the original version. Any other query of the session may be the client's own, which must read the head. Its version is stored separately, and the replay is refused if another job has changed the rows and a write remains. For the other cases, see [`spark-replay-reads-unpinned-table`](../open/spark-replay-reads-unpinned-table.md).
- **Cost:** A replay can be refused for a query that the client, or another stream of its session, ran during both attempts.
- **Test:** `FunctionReplayTest.refusesOnlyAChangedTableThatSparkConnectHasCollected` and the test after it.
