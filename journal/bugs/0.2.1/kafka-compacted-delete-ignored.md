# Deletes were lost in a compacted Debezium topic

Found by model-made tests of 0b923a3e.

- **Symptom.** Rows that were deleted while the sink was behind stayed for ever.
- **Cause.** Compaction keeps only the tombstone, which the sink ignored.
- **Fix.** A tombstone that does not follow its delete event deletes its key. If it names only a part of the table's key, it is invalid while a stored row matches: deleting those rows would be wrong for a key from `message.key.columns`, which need not be unique.
- **Cost.** A lookup by the partial key for such tombstones. A filter that drops delete events must drop tombstones too.
- **Test.** `IncompleteEventTest.appliesATombstoneWhoseDeleteEventWasCompacted`.
