# One task of a large upsert gets all wide rows

**Open.** The result is right, but that task needs more memory than `shard-size-bytes` suggests.

- **Found by:** Model-made reviews of 0b923a3e, and reproduced on cb78466b.
- **Symptom:** Of 1,000 rows, the 50 with the lowest keys had 10 kB each. With `shard-size-bytes=50k`, one task got all 500 kB.
- **Cause:** `SparkShards` derives the number of shards from the bytes, but Spark's range partitioning gives them equal row counts.
- **Not built:** Bounds from a sample that is weighted by size need a partitioner of the connector's own, in the path of every large upsert. Hashing would balance the bytes, but each task would then read all files of a table that is sorted by its key.
- **Test:** `UpsertTest.limitsTheShardSizeOfWideRowsWithAdjacentKeys` is expected to fail.
