# A merge sized its blocks by the mean source row

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** Updating 16,000 adjacent wide rows among a million narrow ones exhausted a heap of 1 GiB.
- **Cause:** A task loaded all source rows of a slice, whose row count came from the mean row size.
- **Fix:** A task does not load a slice that exceeds four blocks. It reads pages of the buckets instead, as the driver does, which costs up to one ranged read for each matched row. Shorter slices were rejected, because the shuffle copies a repeated key once for each slice.
- **Test:** `BoundedMemoryTest`, which merges a source that is larger than its heap.
