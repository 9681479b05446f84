# flink-s3-job-jar-still-exhausts-metaspace

- **Found by:** A model tester. 9b1592aa has the bug too.
- **Symptom:** After the first fix of `flink-job-jar-exhausts-metaspace`, the 11th job on S3 still exhausted the metaspace.
- **Cause:** The SDK's timeout of a response stream starts a thread that never ends. That fix's test used a local warehouse.
- **Fix:** Reads disable that timeout. The socket timeout still applies.
- **Cost:** None.
- **Test:** `S3FailureTest.readsWithoutTheTimeoutThreadOfTheSdk`.
