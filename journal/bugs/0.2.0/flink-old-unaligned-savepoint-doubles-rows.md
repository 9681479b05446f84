# flink-old-unaligned-savepoint-doubles-rows

- **Found by:** Model-made directed tests of 9b1592aa. It is the remainder of [flink-savepoint-without-checkpoints-doubles-rows](../0.1/flink-savepoint-without-checkpoints-doubles-rows.md).
- **Symptom:** A job wrote rows twice after it restores a savepoint that one of the first two releases took without periodic checkpoints. The test's table has 115 rows for 100 ids.
- **Cause:** Flink did not align the barrier, so the savepoint's pending files hold rows from after the source's stored position.
- **Options:**
  - The sink's state in those releases has no field that tells whether the job had an interval, and their generated writer ids have the same form with and without one.
  - Refusing every savepoint of those releases would stop the jobs that had an interval, whose savepoints are exact.
  - Refusing only if the restoring job has no interval would miss a user who adds one, as the upgrade steps advise, and would refuse some exact savepoints.
  - Discarding the pending files would lose the rows from before the barrier.
- **Fix:** The committer refuses an uncommitted batch whose lease has the owner of one of those releases, until `assume-aligned-state` declares that the job had an interval.
- **Cost:** An exact checkpoint of those releases needs that option too, if it has an uncommitted batch.
- **Test:** `UnalignedSavepointTest`. The connector of 9b1592aa wrote its fixture on Flink 2.3.0.
