# An Iceberg stream was stuck after its uploads expired

Model-made tests of 0b923a3e found it.

**Symptom.** Every rerun failed with "has the outcome EXPIRED".

**Cause.** A key is decided once, and each driver of Iceberg's Spark sink uses the same file names.

**Fix.** Each load of the table has a new `write.data.path`, which also frees streams that are stuck already. The `location` is unchanged. Committing an expired key again was rejected, because it races with the deletion.

**Test.** `IcebergAppendRetryTest.acceptsARerunWithTheFileNameOfAnExpiredUpload`.
