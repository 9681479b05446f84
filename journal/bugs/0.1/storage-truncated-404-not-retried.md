# storage-truncated-404-not-retried

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** A connection that was dropped in the body of a 404 failed the command permanently.
- **Cause:** The SDK ignores an I/O error while it parses an error, and reports the status without its code.
- **Fix:** `S3HttpClient` reads the body of every error itself, so a truncated one is a retryable network failure.
- **Cost:** None.
- **Test:** `S3FailureTest.retriesAnErrorWhoseBodyIsTruncated`.
