# flink-rerun-without-state-appends

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** **Partly open.** A job with the default writer id, started again without its state, appended its input again.
- **Cause:** The default writer id was random.
- **Fix:** A job with checkpoints derives the id from its serialized sources and operators, and a start without state fails while the table may have rows of that id.
  Names and uids alone would have given one id to all instances of a program that read different topics. Twelve SQL queries on Kafka, file and generator sources
  had twelve ids, each equal in two JVMs at different parallelism (Flink 2.3.0, planned but not run).
- **Remains:** A job that commits once appends in each run, as Spark's `INSERT` does. Nothing tells its rerun from a second, equal statement, or from a reload after
  a delete, so a refusal by the rows' digest was not built. Nor is a job recognized that has only written with an earlier release, or whose serialized operators have changed since its last run.
- **Cost:** A job with checkpoints that is started anew on purpose needs a new `writer-id`.
- **Test:** `RerunTest.refusesAStartWithoutStateUntilARestoreHasUndoneEveryBatch`, and `SqlTest.refusesABlindRerunOfAJobWithCheckpoints`.
