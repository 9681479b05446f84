# A deleted upload of equal size is skipped (open)

It remains of [rest-reused-upload-name-loses-batch](bug-rest-reused-upload-name-loses-batch.md), which model-made tests of 0b923a3e found.

**Symptom.** A client uploads other rows under a committed name, and cleanup or `purge` deletes that upload before its append. If the size and row count are the same, or 0.2.0 made the first commit, the append skips the file and succeeds. It is refused only if it has a new batch id and no new file.

**Cause.** The request then equals the repetition of a committed file, which must succeed.

**Tried.** The size, the row count and the modification time reveal every other case. A digest of the manifest's bounds would reveal more, but would keep erased values in the log. Cleanup could keep an upload that is newer than its commit, at two more requests for each append; that is not implemented, and would only last until the upload's expiry.

**Test.** `IcebergAppendRetryTest.refusesAReusedNameWithTheSameSizeAfterItsDeletion`, an expected failure.
