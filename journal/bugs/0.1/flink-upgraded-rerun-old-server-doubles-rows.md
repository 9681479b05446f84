# flink-upgraded-rerun-old-server-doubles-rows

- **Found by:** A model tester.
- **Symptom:** On a standalone Flink cluster with a server of 9b1592aa, the rerun of a DataStream job after an upgrade of the connector left 200 rows for 100 ids.
- **Cause, fix and cost:** Those of [flink-previous-server-misses-former-writer-id](flink-previous-server-misses-former-writer-id.md), which another model tester found with SQL.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
