# flink-rerun-without-state-appends

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** A job with the default writer id, started again without its state, appended its input again.
- **Cause:** The default writer id was random.
- **Fix of 6a28fa52:** A job with checkpoints derives the id from its sink's uid and its files or Kafka topics, and a start without state fails while the table may have rows of that id.
  The first fix hashed all serialized operators, so it missed a job whose code had changed. That form remains for other sources. The random ids of earlier releases
  register when their job resumes, and until then every new job on the table needs a `writer-id`.
- **What that left:** A changed job on another connector counts as a new one. Such a source does not show which fields name its input, and comparing the source alone would refuse a second
  `INSERT ... VALUES`, whose row is in an operator, and the jobs of the connector fault test, which tag one source with their names.
  A job that commits once appends in each run, as Spark's `INSERT` does. Nothing tells its rerun from a second, equal statement.
  A job with a socket or with Kafka from its latest offsets reads its other sources again. They may be the side input of a join, which each start has to read.
- **Failed attempts:** A build compared every source alone, and gave fingerprints to jobs without checkpoints. It refused the changed job, but also a job that maps the same generator to other ids.
  Both differ from the first job only in one captured constant, so no comparison of jobs can separate them.
  It also refused a second, equal `INSERT` (`SqlTest.appendsEachStatementWithoutCheckpoints`), and a failover after the commit.
- **Fix:** A table has [one default stream](../../decisions/stream-identity.md), and jobs are no longer compared. The table property `require-batch-id` refuses a job that commits once without a writer id.
- **Test:** `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
