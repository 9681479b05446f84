# flink-pruned-job-before-first-commit-doubles-rows

- **Found by:** A model tester.
- **Symptom:** A statement with a pruned branch was running and had not committed. It was submitted again with both branches. Both jobs finished, and left 121 rows for 61 ids.
- **Cause:** Only its writer id records the source of a single-source job, and the table had no such id before the first commit.
- **Failed attempt:** Every single-source job made an empty commit. Two concurrent statements without rows, which Flink plans as equal `VALUES`, then no longer both succeeded.
- **Fix:** Unless its source is `VALUES`, such a job commits an empty batch under its id when it starts without state. The later job finds that id, and ends it.
- **Cost:** One more version for each job with checkpoints, without `writer-id`, and with one source other than files, Kafka or `VALUES`.
- **Limits:** A job that reads only `VALUES` has no record until it commits. A job's lookups and its empty commits are not atomic, so the two jobs can miss each other if they start at the same moment. The later job needs a server of this release, or direct mode.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.letsOnlyOneOfTwoConcurrentStartsCommit`.
