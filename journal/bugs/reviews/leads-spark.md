# Spark's leads that needed no new fix

These come from model-made tests and reviews of 0b923a3e.

| Lead | Result |
|---|---|
| `readChangeFeed` on a temporary view | Already fixed, and tested by `refusesTheFeedOptionOnATemporaryView`. |
| Concurrent `DROP TABLE IF EXISTS` | Already fixed, by reading: the client reports a lost race as a missing table, which Spark's `dropTable` catches. `CASCADE` now drops through that method too, without a test. |
| `CASCADE` without the right on the namespace | Already fixed, and tested by `SecureServerIT`. |
| An upsert that reads its target is not fenced | Already fixed, by reading: every `ShardedCommit` runs in its writer's order. |
| `foreachBatch` upserts and merges after a forced promotion | Already fixed, by reading: each write with a batch id passes `FunctionWriters`. |
| `CREATE TABLE IF NOT EXISTS ... AS SELECT` beside a creation and a rename | Intended. The name had a table during the statement, so the result is that of the order creation, statement, rename. |
| `rand()` above a `LEFT JOIN` on the target | Intended. Catching up copies a source row for each match, and the copies would share one value. The manual now lists the limit. |
| Wide rows with adjacent keys in one shard | Reproduced, and [fixed](../0.3.0/spark-upsert-shard-exceeds-size.md). |
