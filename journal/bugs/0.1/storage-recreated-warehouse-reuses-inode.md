# A server committed into the log of a recreated local table

**Found by** a model tester.

**Symptom.** After a local warehouse was deleted and created again, a running server acknowledged a commit beyond the end of the new log, which made the table unreadable.

**Cause.** The store recognizes another root by its inode number, which the file system had reused. It also cannot notice that only a table's directory was replaced.

**Fix.** Before a process creates a log object in a directory, it reads the predecessor and compares its checksum. A directory handle would keep the inode number reserved, but would prevent unmounting.

**Limit.** The process fails that table's requests until it is restarted. S3 has [such a check after an idle second](../0.2.1/admitted-replaced-s3-log-loses-commit.md).

**Cost.** One file read for each log object in a local warehouse.

**Test.** `ReplacedDirectoryTest`.
