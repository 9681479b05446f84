# storage-local-write-after-close

- **Found by:** A run of the build.
- **Symptom:** A test could not delete its warehouse after it had closed the catalog, because `log/` was not empty. It showed once, on an overloaded
  machine.
- **Cause:** By reading: closing a local store did not wait for a write that its caller had abandoned.
- **Fix:** It waits up to 5 s for running operations.
- **Cost:** Closing can take that much longer.
- **Test:** `LocalStoreCloseTest` and `BlockingExecutorTest`. Each fails without the wait.
