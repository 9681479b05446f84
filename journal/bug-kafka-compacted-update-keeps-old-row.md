# Compaction hides an update that later events do not repeat

Found by a model's review of the fix for `kafka-compacted-delete-ignored`.

- **Symptom.** Compaction removes an update before the sink reads it. If it changed a key column beyond the record's key, the old row stays. If it changed a large value, the next event's placeholder keeps the old one.
- **Cause.** The remaining event does not show the lost change.
- **Fix.** Open, and not attempted in code. The only sign is a gap in the offsets, which transaction markers and filters leave too, so refusing such events after a gap would stop sinks that are not behind. Finding an old row needs a lookup by the record's key for every event, which reads all partitions. The guide requires the source's key and a full replica identity for a compacted topic.
- **Test.** `IncompleteEventTest.removesTheOldRowOfAWiderKeyWhoseUpdateWasCompacted` and `keepsNoLargeValueWhoseUpdateWasCompacted`, which are expected to fail.
