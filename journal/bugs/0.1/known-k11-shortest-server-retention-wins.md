# A server with a shorter retention deleted protected history

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After a failover to a server with `--retention 1s`, versions expired although 30 days were stored.
- **Cause.** `CleanupOptions` preferred the server's default to the stored period.
- **Fix.** `resolveRetention` takes the longer of the two if a period is stored. Cost: lowering the servers' option does not shorten a stored retention; the table property does. Values of up to 7 days needed [a second fix](cleanup-shortest-short-retention-wins.md).
- **Test.** `RetentionTest.keepsTheStoredRetentionOnAServerWithAShorterDefault`
