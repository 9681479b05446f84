# cleanup-erasure-metric-ignores-short-retention

- **Found by:** A model tester.
- **Symptom:** The erasure deadline followed a server's `1h`, although cleanup kept the stored 7 days.
- **Cause:** `BacklogReader` did not read the series of short retentions.
- **Fix:** It reads the retention as a pass does.
- **Cost:** One more GET.
- **Test:** `RetentionTest.keepsTheLongestOfServerRetentionsBelowTheDefault`
