# A server skipped the first batch of a recreated local table

- **Found by** a model tester.
- **Symptom.** After a table's directory was deleted and the table created again, a running server answered a rerun of a batch with "already committed", and the table stayed empty.
- **Cause.** [Only a write](storage-recreated-warehouse-reuses-inode.md) compared the stored head with the loaded one. Duplicates and reads were answered from the deleted log.
- **Fix.** Each probe of the head and each duplicate makes the same comparison, and fails with an error that asks for a restart.
- **Cost.** One file read for each of those in a local warehouse. S3 has no such check.
- **Test.** `ReplacedDirectoryTest.answersNothingFromTheOldLog`.
