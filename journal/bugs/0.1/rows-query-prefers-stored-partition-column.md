# Compaction changed the partition value that a query returned

Found by a model's review of the readers.

- **Symptom.** For an imported file whose stored partition column differs from its directory, a query returned the stored value, and the directory's after a compaction.
- **Cause.** 667468c imported such a file if the column had no statistics. Pruning and compaction use the value in the log, but the query engine preferred the file's.
- **Fix.** It takes an imported file's partition values from the log.
- **Test.** `ForeignFileTest.readsPartitionValueOfCommittedFileWhoseStoredColumnDiffers`
