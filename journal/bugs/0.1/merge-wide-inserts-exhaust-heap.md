# A merge loaded 16,384 inserted rows at once

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** Inserting 16,000 rows of 30 KB exhausted a heap of 1 GiB.
- **Cause:** Consecutive rows share a sort key, and a task received whole keys.
- **Fix:** `RangePart` divides an oversized range by pages, so several tasks write it, into more files.
- **Test:** `BoundedMemoryTest`, which merges a source that is larger than its heap.
