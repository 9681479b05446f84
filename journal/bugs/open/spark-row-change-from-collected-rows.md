# A row change from collected rows undid later commits

**Partly open:** a collected value that is a literal of a statement, a list that becomes a DataFrame only after another collection, and a later write of rows that are older than the table's retention.

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A `MERGE` or an upsert of collected rows undid the commits since the read. So did an overwrite from a collected RDD, after `explain`, through Spark Connect, or after a second collection.
- **Cause:** Only overwrites validated collections, only those that a `Dataset` action planned, and only the latest.
- **Fix:** `DriverRows` ties each new local DataFrame to the collections before it. `CollectingActions` also sees executions, RDD conversions and Spark Connect, and ignores counts. `CollectedRowCheck` joins the change feed since a collection with the statement's source, at its start and in each catch-up. Streams of other keys therefore cause no refusal.
- **Built and replaced:** Identifying a query by its canonical plan. `UpsertModelTest` was refused after it had collected the same query again, with an `ALTER TABLE` in between. The id now omits the columns of relations.
- **Cost:** Unrelated local rows need `read-version=none` if another job has changed their keys since a collection. After a collection, such a statement reads the change feed, and an upsert bypasses the sequencer.
- **Literals:** The same check for every row change was built and run. It refused the test's `DELETE ... WHERE id <= N`, but that program also stands for any deletion of rows that a stream is appending, which the manual promises. Such a deletion could not commit in any session that has collected from the table, such as a JDBC one, and collecting again would not help. The two have equal plans, so the attempt was discarded.
  An assignment is no different: `SET n = 11` has one plan, whether the program has added 1 to a collected 10 or has chosen a constant. Comparing literals with the collected values would miss it.
- **Late DataFrames:** A program that collects a query twice and writes the first result has the same plans as a polling loop that writes the second. With Spark Connect, [plan ids](../0.2.1/fix3-connect-forgets-collection-of-created-dataframe.md) show the order in which DataFrames were created, but not when one was collected.
- **Expired commits:** A refusal of every such write was built, and [blocked long sessions](../0.2.1/fix3-old-collection-blocks-upserts-of-other-keys.md). A refusal only for a DataFrame that an earlier write has used was built too. It refused the stale rows, but also the constants of
  `reusesAConstantDataFrameAfterTheCommitsSinceACollectionHaveExpired`, and would miss a job that creates a DataFrame for each chunk, so it was discarded. An expired deletion leaves nothing that tells its key from a new one.
  The rows' update versions could show an expired update. That was not built, because each write of a long session would then scan all files that are newer than its collection.
  Nor would that close the case: once the deletion has expired, the table and the statement are the same whether the rows restore a deleted key or are constants that add a new one.
- **Refusals of valid work:** see [`spark-merge-of-random-keys-refused`](spark-merge-of-random-keys-refused.md) and [`fix13-merge-check-casts-excluded-key`](fix13-merge-check-casts-excluded-key.md).
- **Test:** `EarlierReadTest`. `refusesAStatementWithACollectedValueAsItsLiteral`, `refusesCollectedRowsThatBecomeADataFrameAfterAWriteAndACollection` and `refusesALaterRowChangeThatUndoesAnExpiredCommit` are expected to fail.
