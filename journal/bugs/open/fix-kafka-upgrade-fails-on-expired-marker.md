# An expired transaction marker fails the sink after an upgrade

Found by model-made tests of d0f19383, which caused it. Open: no fix is possible without skipping records silently.

- **Symptom.** 0.2.0 stored every record of a transactional topic, and Kafka deleted the idle partition's log. After the upgrade, the task failed with "the table may lack records".
- **Cause.** 0.2.0 stores the last record's offset plus 1, which is the marker. The retention check finds that position below the log's start.
- **Proof.** In both of these histories, 0.2.0 commits the record at offset 0, and Kafka then deletes the offsets below 2. In A, offset 1 is that record's commit marker. In B, the record has no transaction, and offset 1 is a second record that the sink has not read. A must continue and B must fail, but the sink's inputs are equal:
  - The table has the same row, topic id and end offset 1. 0.2.0 stores nothing about transactions.
  - The consumer group has offset 1, because the `preCommit` of 0.2.0 returns the table's offset and not the consumer's.
  - The partition has the same start offset, end offset and leader epoch, and a fetch below offset 2 is out of range.
  - `DescribeProducers` and `DescribeTransactions` give no offset of a finished transaction, and their state expires.
- **Rejected.** Accepting a gap of one offset, or any gap after a position of 0.2.0, loses B's record silently. Transactions later in the topic prove nothing, because producers with and without them can share a partition.
- **Change.** The refusal stays. Its error names this case, and the start offsets to `PATCH`. It no longer suggests a reset, which would repeat retained records.
- **Cost.** One manual change of offsets for each affected partition.
- **Test.** `ExactlyOnceTest.namesTheOffsetThatContinuesAfterAnExpiredMarker`, with an expected failure for A. `refusesToSkipRecordsThatRetentionDeleted` covers unread records.
