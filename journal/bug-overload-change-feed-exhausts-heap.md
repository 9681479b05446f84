# The change feed of a rewritten file exhausts the heap

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With `deletion-vectors=false` and a heap of 512 MiB, `update` changes 30 rows of a file with 30 million narrow rows. `changes --rows` and `revert` of that commit run out of memory with the same heap.
- **Cause:** `RowVersions` allocates 24 bytes for each row, and `ChangeFeed` never divides a file.
- **Fix:** None. **The bug is open, and no fix was attempted.** Splits could be divided by ranges of row ids, or the index could store runs of consecutive ids.
- **Test:** `ChangeFeedMemoryTest`, an expected failure. It measures the allocation of opening a split, and does not exhaust a heap.
