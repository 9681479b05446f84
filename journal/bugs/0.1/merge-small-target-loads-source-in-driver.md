# A merge into a small table loaded its source into the driver

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A backfill of 500 MB into a table of a few MB exhausted a heap of 1 GiB.
- **Cause:** A round of small files runs in the driver, which fetched all source rows of a file at once, and retained every fetch.
- **Fix:** The join fetches rows as it advances, at most two blocks of pages at a time, and the driver retains the latest two blocks. Sending such rounds to tasks was rejected: their size is unknown before the keys are read, and a worst-case estimate would keep the last rounds beside streams out of the driver.
- **Test:** `BoundedMemoryTest`, which merges a source that is larger than its heap.
