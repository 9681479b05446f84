# changelog-update-erases-other-columns

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A `GROUP BY` or `LEFT JOIN` that maintained some columns set the others to null at each update of its source.
- **Cause:** Flink encodes some updates as `DELETE` and `INSERT`, which the sink applied literally.
- **Fix:** If a SQL statement has a column list or omits fields, `ChangeWriter` defers a `DELETE` to the end of the checkpoint, and drops it if the key returns with a sequence value that is not lower.
- **Cost:** Writers hold a checkpoint's deleted keys in their heap. A real delete and insert within one checkpoint keeps the other columns too, because Flink emits the same changes for it.
- **Test:** `ColumnListTest.keepsOtherColumnsIfAQueryDeletesAndInsertsAKey` and `ChangeWriterTest`.
