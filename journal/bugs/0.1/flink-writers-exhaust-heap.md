# flink-writers-exhaust-heap

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** Eight writers exhausted a task manager's default heap.
- **Cause:** Each writer could buffer an eighth of the whole heap.
- **Fix:** `TableWriter.shareMemoryLimit` divides a fifth of the heap among the open writers, which spill beyond their share and never block.
- **Cost:** Smaller row groups with many writers in a small heap.
- **Test:** `TaskManagerResourcesTest.sharesOneMemoryLimitAmongAllWriters`.
