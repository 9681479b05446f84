# An overwrite from a checkpoint of its target deleted an acknowledged append

- **Found by:** A model-made review of the manual of 6a28fa52.
- **Symptom:** A job overwrote a table with a `localCheckpoint` or an RDD of that table. Rows that were appended between the read and the write were gone.
- **Cause:** A write's read set came from the scans in its plan, and these inputs are leaves without a plan.
- **Fix:** Spark analyzes a checkpoint's plan inside the SQL execution of its query, so a check rule attaches that query's scans to the RDD. Other RDDs of a query have no such hook, and get all scans of the session.
  `read-version` declares the version of collected rows, or overrides the rest.
- **Rejected, without being built:**
  - The session's scans for every RDD. PySpark makes an RDD of each local list, so one earlier `count` would fail every later merge beside an appender.
  - The scans in an RDD's lineage. It omits broadcasts, subqueries, counts from the log and scans without files.
  - Forgetting the session's scans after a conflict, so that a retry passes. A retry from a cached table plans no new scan, and would delete the append.
  - Exempting all commits of the session. Its other threads may append.
  - Validating appends. A job that checkpoints a partition, deletes it and appends the new rows would fail after the deletion.
- **Cost:** A session keeps one snapshot of each table that it has read. An RDD needs `read-version` once another job has changed rows that the session read at any time.
- **Test:** `EarlierReadTest`.
