# log-store-check-skips-other-servers

- **Found by:** A model tester.
- **Symptom:** One of two servers had another S3 endpoint, and acknowledged appends that the tables lacked.
- **Cause:** One comparison of the stores counted for all servers.
- **Fix:** [Each server process is verified](log-moved-server-accepts-missing-file.md).
- **Cost:** See there.
- **Test:** `OtherStoreTest.checksARestartedServerAgain`
