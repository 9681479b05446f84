# Compaction hides the update of a wider key

Found by a model's review of the fix for `kafka-compacted-delete-ignored`.

- **Symptom.** If the table's key has a column beyond the record's key, and compaction removes the update of that column, the old row stays.
- **Cause.** The remaining event's `before` has the new value.
- **Fix.** Open. Finding the old row needs a lookup by the record's key for every event, which reads all partitions, and that key need not be unique. The guide requires the source's key for a compacted topic.
- **Cost.** None.
- **Test.** `IncompleteEventTest.removesTheOldRowOfAWiderKeyWhoseUpdateWasCompacted`, which is expected to fail.
