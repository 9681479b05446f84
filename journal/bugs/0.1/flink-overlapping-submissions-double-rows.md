# flink-overlapping-submissions-double-rows

- **Found by:** A model tester.
- **Symptom:** Two submissions of one job, between which its source gained a partition, both ran if the first had not committed.
- **Cause:** They had different writer ids, and a job recorded its range only with its first rows.
- **Fix:** A start without state records its range at once, under the next number of that input's list, and first takes the next batch number of each overlapping writer.
- **Cost:** The earlier job fails at its next commit, as it does for an equal range.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.letsOnlyOneOfTwoConcurrentStartsCommit`.
