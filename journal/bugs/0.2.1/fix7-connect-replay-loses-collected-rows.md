# With Spark Connect, a write of collected rows stored no versions

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** A function collected a join, wrote two parts of it, and failed between them. After a change of the joined table, the replay lost rows.
- **Cause:** Such a write has neither the session nor the DataFrame of the micro-batch, so it counted as a batch job.
- **Fix:** It stores and checks the table versions of the only running function of its session whose epoch is its batch number. It stores no unversioned inputs, for which a replay could only be refused.
- **Remainder:** Other batch numbers, two functions of one session at equal epochs, and unversioned inputs belong to [`spark-replay-reads-unpinned-table`](../open/spark-replay-reads-unpinned-table.md).
- **Cost:** One small checkpoint file for each such write. A client's own write with that batch number counts too.
- **Test:** `FunctionReplayTest.pinsTheReadsBeforeASparkConnectWriteOfCollectedRows`, `seesASkippedSparkConnectWriteInTheQueriesThatFollowIt` and `refusesOnlyAChangedTableThatSparkConnectHasCollected`.
