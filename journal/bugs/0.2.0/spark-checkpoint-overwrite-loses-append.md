# An overwrite from a checkpoint of its target deleted an acknowledged append

- **Found by:** A model-made review of the manual of 6a28fa52.
- **Symptom:** A job overwrote a table with a `localCheckpoint` or an RDD of that table. Rows that were appended between the read and the write were gone.
- **Cause:** A write's read set came from the scans in its plan, and these inputs are leaves without a plan.
- **Fix:** Spark analyzes a checkpoint's plan inside the SQL execution of its query, so a check rule attaches that query's scans to the RDD. For other RDDs, `TraceScans` attaches the scans of each leaf of a physical plan to that leaf's RDD, and a write collects them from its lineage. An adaptive plan is one leaf.
  `read-version` declares the version of collected rows, or overrides the rest.
- **Built and replaced:** All scans of the writing session for each RDD of a query, except for its own commits before the RDD's creation. A model-made test with PySpark lost an append in four programs, and had seven correct ones refused.
  `toDF` uses the newest session, which after any `foreachBatch` is the stream's. A plan can precede a commit that precedes its RDD. One earlier `count` failed every later merge of `spark.read.json(rdd)`, and a retry never passed.
- **Rejected, without being built:**
  - A node around the root of each plan. Spark and its tools match on the root's class.
  - The session's scans for every RDD. PySpark makes an RDD of each local list, so one earlier `count` would fail every later merge beside an appender.
  - Only the scans' own RDDs in a lineage. It omits broadcasts, subqueries, counts from the log and scans without files.
  - Forgetting the session's scans after a conflict, so that a retry passes. A retry from a cached table plans no new scan, and would delete the append.
  - Exempting all commits of the session. Its other threads may append.
  - Validating appends. A job that checkpoints a partition, deletes it and appends the new rows would fail after the deletion.
- **Cost:** An application keeps one snapshot of each table that it has read. A checkpointed RDD needs `read-version` once a commit has changed rows that the application read at any time. So does any RDD of a query, for the rows that a query read with a broadcast or a subquery and without adaptive execution.
- **Test:** `EarlierReadTest`.
