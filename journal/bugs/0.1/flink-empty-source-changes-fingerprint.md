# flink-empty-source-changes-fingerprint

- **Found by:** A model tester.
- **Symptom:** Unchanged SQL appended its input again after one of its `filesystem` sources got its first partition.
- **Cause:** Flink plans a table without partitions as another kind of source, and one hash covered all sources.
- **Fix:** Each path and topic is recorded and checked separately, so a job that gains or loses a source is recognized too.
- **Cost:** One empty commit for each path or topic. Jobs that share only a side input each need a `writer-id`.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
