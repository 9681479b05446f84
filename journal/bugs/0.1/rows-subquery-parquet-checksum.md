# A delete ignored the checksums of its key file

Model-made directed tests of 9b1592aa found it.

**Symptom.** One flipped bit in a Parquet key file deleted another row.

**Cause.** `SubqueryFiles` applied none of the rules for Parquet input.

**Fix.** `ParquetLayout.selectStoredColumns` applies them: checksums, calendars, names, decimal precision and INT96 nanoseconds. That reads a key file once more.

**Test.** `UserSqlTest.verifiesChecksumsOfParquetKeyFile` and `ForeignFileTest.refusesKeyFileWhoseTimestampsWouldChange`.
