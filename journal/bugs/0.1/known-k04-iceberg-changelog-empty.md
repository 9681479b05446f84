# A changelog through the Iceberg catalog was empty

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Spark's `T.changes` returned no row and no error.
- **Cause.** No exported manifest marks a file as added.
- **Fix.** A snapshot without deletion vectors lists an empty delete manifest, for which Iceberg refuses a changelog of any range. That costs one small write for each snapshot. Its key is in `history_keys`, so that cleaners of 9b1592aa keep it. A standalone export has none. An unreadable parent snapshot was not built, because a scan from the end snapshot inclusive never reads the parent. An append scan without a start still skips each snapshot, as it skips Iceberg's own overwrites.
- **Test.** `IncrementalScanTest.refusesEveryChangelog`
