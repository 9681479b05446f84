# The checksum files of Iceberg uploads delayed a purge

Model-made tests of 0b923a3e found it.

**Symptom.** In a local warehouse, `purge` reported `UNCOMMITTED_FILES` after every append of Spark.

**Cause.** No request names the `.crc` files of Hadoop's local file system, so they got no outcome.

**Fix.** Cleanup deletes such a file once its own file has an outcome.

**Test.** `IcebergAppendRetryTest.deletesTheChecksumFileOfACommittedUpload`.
