# A deleted upload of equal size was skipped

It remained of [rest-reused-upload-name-loses-batch](../0.2.1/rest-reused-upload-name-loses-batch.md), which model-made tests of 0b923a3e found.

**Symptom.** A client uploaded other rows under a committed name, and cleanup or `purge` deleted that upload before its append. If the size and row count were the same, or 0.2.0 had made the first commit, the append skipped the file and succeeded.

**Cause.** The upload's modification time was the only evidence, and cleanup destroyed it.

**Fix.** Before any sweep deletes an appended object that is newer than its commit's log object, it commits batch 1 of that object's writer id. An append looks that batch up after it has looked for the upload.
It needs no new log rule. Cleanup pays one entry read and one HEAD request for each append.

**Still open.** A second upload of the same size and row count is missed if it has the commit's modification time (on S3, the same second), lands between cleanup's listing and its deletion, or precedes a redaction of the commit that cleanup has not yet compared it with.
The stores' interface has no conditional delete. A digest of the content or bounds would keep erased values in the log.

**Test.** `IcebergAppendRetryTest.refusesAReusedNameWithTheSameSizeAfterItsDeletion`. The expected failure is `refusesAReusedNameWithTheTimeOfItsCommit`.
