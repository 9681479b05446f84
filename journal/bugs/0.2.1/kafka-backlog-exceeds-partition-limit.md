# A backlog exceeded the partitions of one change batch

Found by model-made tests of 0b923a3e.

- **Symptom.** An upsert task failed with "split it" at every start.
- **Cause.** A buffer was limited by time and bytes, but a change batch also by 10,000 partitions.
- **Fix.** The task counts partitions while decoding, and commits consecutive batches of at most 5,000.
- **Cost.** One set insertion for each record.
- **Test.** `PartitionLimitTest`.
