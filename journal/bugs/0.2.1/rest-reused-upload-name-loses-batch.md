# A reused upload name lost a batch

Model-made tests of 0b923a3e found it.

**Symptom.** A second `export.parquet` was acknowledged under a new batch id, and added no row.

**Cause.** An upload was identified by its key alone.

**Fix.** A repeated key is refused if its size or row count differs from a hash in its member's `request_id`, or if the upload is newer than the log object of its commit. A new batch id with only repeated keys is refused too. The last two checks also cover commits of 0.2.0. It costs 9 bytes for each file, and a HEAD request for each repeated one. A digest of the content was rejected, because it would outlive an erasure. [Another fix](../open/iceberg-deleted-upload-of-equal-size-is-skipped.md) covers an upload that cleanup has already deleted.

**Test.** `IcebergAppendRetryTest.refusesAReusedNameWithAnotherSize` and `refusesAReusedNameWithTheSameSize`.
