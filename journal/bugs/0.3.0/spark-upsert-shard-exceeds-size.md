# One task of a large upsert gets all wide rows

The result was right, but that task needed more memory than `shard-size-bytes` suggests.

- **Found by:** Model-made reviews of 0b923a3e, and reproduced on cb78466b.
- **Symptom:** Of 1,000 rows, the 50 with the lowest keys had 10 kB each. With `shard-size-bytes=50k`, one task got all 500 kB.
- **Cause:** `SparkShards` derived the number of shards from the bytes, but Spark's range partitioning gave them equal row counts.
- **Fix:** `ShardBounds` takes the bounds from a sample that is weighted by count and by size. Its one job replaces the sampling job of Spark's range partitioning.
- **Rejected:** Hashing would balance the bytes, but each task would then read all files of a table that is sorted by its key.
- **Test:** `UpsertTest.limitsTheShardSizeOfWideRowsWithAdjacentKeys`.
