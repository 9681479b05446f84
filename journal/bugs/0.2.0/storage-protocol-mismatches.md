# The S3 client and `doctor` departed from S3's specification

Found by a model-made review of 6a28fa52. The tests use scripted services; none ran against Amazon S3.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A truncated response to `DeleteObjects` counted as success, so erasure could leave a file. | In quiet mode, an empty response means that every key was deleted. | Verbose mode. A key is sent again until a response names it. | `S3DeletionTest` |
| A conditional multipart upload failed after a 409. | It completed the same upload id again, which S3 has invalidated. | It starts a new upload. | `S3FailureTest` |
| A command failed with `ExpiredToken`, although its source had new credentials. | Only the expiry time refreshed them. | That error discards the provider's cache. The request is sent again if the credentials have changed. | `CredentialSourceTest` |
| `doctor` accepted a rule that expires only old versions of some sizes. | It ignored size filters. | Such a rule does not cover the warehouse. | `BucketConfigurationTest` |
| `doctor` accepted any expiration period, although `log_hint` can reach a million versions in 12 days. | | It warns above 7 days. | `BucketChecksTest` |
