# storage-upload-queue-blocks-commits

- **Found by:** A model tester.
- **Symptom:** With 2,500 uploads queued on a slow link, a direct client's commit timed out.
- **Cause:** Queued uploads occupied all threads of the pool that conditional writes used too.
- **Fix:** Unconditional puts have their own pool.
- **Cost:** Up to 1,024 more threads, which start on demand.
- **Test:** `S3FailureTest.sendsAConditionalWriteWhileMoreUploadsWaitThanThereAreThreads`.
