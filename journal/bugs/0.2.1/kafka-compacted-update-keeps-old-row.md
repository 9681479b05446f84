# Compaction hides an update that later events do not repeat

Found by a model's review of the fix for `kafka-compacted-delete-ignored`.

- **Symptom.** Compaction removes an update before the sink reads it. If it changed a key column beyond the record's key, the old row stays. If it changed a large value, the next event's placeholder keeps the old one.
- **Cause.** The remaining event does not show the lost change. The only sign is a gap in the offsets, which may be many commits earlier.
- **Fix.** At a gap, the position stores the partition's end. Below that end, and only if the topic is compacted, a placeholder is invalid, and an event with a partial key looks up the rows of that key and is invalid if it would leave one. Deleting that row was rejected, because it may be another topic's.
- **Cost.** Two requests for each commit of upserts with a gap, and the right `DescribeConfigs` if it has such an event. A backlog of a compacted topic, or one with transactions or filters, can have placeholders that are refused although no update was lost; `min.compaction.lag.ms` exempts them.
- **Test.** `IncompleteEventTest.refusesAnEventOfAWiderKeyWhosePredecessorWasCompacted` and `refusesToKeepALargeValueWhoseUpdateWasCompacted`; `appliesCompactedEventsOfAWiderKeyThatLeaveNoOldRow` and `keepsALargeValueIfCompactionHasRemovedNoUnreadRecord` for valid input.
