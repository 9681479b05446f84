# flink-native-s3-settings-ignored

- **Found by:** A model tester, by reading 9b1592aa.
- **Symptom:** The sink ignored the encryption, role and region of Flink 2.3's native S3 file system, so its files would get only the bucket's default encryption.
- **Cause:** That file system has its own option names, and needs no `sse.enabled`.
- **Fix:** `s3.sse.type`, `s3.sse.kms.key-id`, `s3.region` and the role's ARN, external id and session name are translated like Presto's options.
- **Cost:** None.
- **Test:** `FileSystemSettingsTest`. It checks the translation, and no run against a store used these names.
