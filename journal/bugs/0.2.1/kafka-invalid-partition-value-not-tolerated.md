# A partition value out of range failed a tolerant task

Found by model-made tests of 0b923a3e.

- **Symptom.** One record failed its whole batch despite `errors.tolerance=all`.
- **Cause.** Only the file's writer computed the partition.
- **Fix.** The sink checks an appended row's partition while decoding, as `ChangeBatchBuilder` does for an upsert.
- **Cost.** Transforms are computed twice.
- **Test.** `RecordTest.toleratesAPartitionValueThatIsOutOfRange`.
