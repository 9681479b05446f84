# An expired tombstone left its row in the table

Found by a model-made test of the fix for `kafka-compacted-update-keeps-old-row`.

- **Symptom.** A row was deleted while the sink was stopped for longer than the compacted topic's `delete.retention.ms`. The table kept the row, and the task kept running.
- **Cause.** Compaction had removed the delete event and its tombstone, and the sink passed the gap.
- **Fix.** The position stores a time that precedes every unread tombstone: that of the sink's start, of the last record, or of the last idle check. The task fails at a gap of a compacted topic if that time is older than the retention. A position without the time, as one of 0.2.0, counts from the task's start, so the downtime of that upgrade is not covered.
- **Cost.** One request for each commit of upserts with a gap. Idle checks commit nothing, so after a restart, a partition that has had no record for longer than the retention fails at a gap before its first record, although no tombstone expired.
- **Test.** `IncompleteEventTest.refusesAGapThatIsOlderThanTheRetentionOfTombstones` and `passesARecentGapWithoutTheRightToReadTheTopicsConfiguration`.
