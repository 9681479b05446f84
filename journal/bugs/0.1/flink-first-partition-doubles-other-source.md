# flink-first-partition-doubles-other-source

- **Found by:** A model tester.
- **Symptom:** Unchanged SQL on `datagen` and a partitioned `filesystem` table wrote the former's rows again after the latter got its first partition.
- **Cause:** A source without paths or topics was hashed only with all other nodes, including the placeholder that Flink plans for a table without partitions.
- **Fix:** In a job with several sources, it is also recorded alone. `VALUES` and that placeholder are not, because unrelated statements share them.
- **Cost:** One empty commit for each such source. Jobs with several sources that share one each need a `writer-id`.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
