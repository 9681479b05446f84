# The change feed of a rewritten file exhausted the heap

**Found by** model-made tests of 0b923a3e.

**Symptom.** With `deletion-vectors=false` and a heap of 512 MiB, `update` changes 30 rows of a file with 30 million narrow rows. `changes --rows` and `revert` of that commit ran out of memory with the same heap.

**Cause.** `RowVersions` allocated 24 bytes for each row, and `ChangeFeed` never divides a file.

**Fix.** An entry now holds all rows of 64 consecutive ids that share one version, and the table grows as needed. That also covers sorted files, whose ids are dense but not in order, so runs of ids were not built. Neither was a bitmap for each version, which is larger for files whose rows all have other versions.

**Cost.** A row whose neighbors have other versions, or whose id is isolated, takes up to 36 bytes instead of 24.

**Test.** `ChangeFeedMemoryTest`, and `RowVersionsTest` against a map.
