# A wide Iceberg append exceeded the record limit

Model-made tests of 0b923a3e found it.

**Symptom.** 1,900 files with 30 string columns were refused, after all had been copied.

**Cause.** The file list was always inline.

**Fix.** A list of over 128 KiB is staged under the copies' lease.

**Test.** `IcebergAppendLoadTest.commitsAFileListThatExceedsALogRecord`.
