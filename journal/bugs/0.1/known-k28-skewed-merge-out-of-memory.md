# A merge on a repeated key exhausted the heap

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** An insert-only merge of 1 GB with one key ended the application.
- **Cause:** A bucket, a block and a row's list of matches each held all rows of a key.
- **Fix:** A key that exceeds a block is stored in blocks of its own, which the join reads one at a time. Spark keeps two matches of a row. Such blocks are read from the table's store, also in the driver.
- **Test:** `BoundedMemoryTest`, which merges a source that is larger than its heap.
