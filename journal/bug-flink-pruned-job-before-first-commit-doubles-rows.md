# flink-pruned-job-before-first-commit-doubles-rows

- **Found by:** A model tester.
- **Symptom:** A statement with a pruned branch was running and had not committed. It was submitted again with both branches. Both jobs finished, and left 121 rows for 61 ids.
- **Cause:** Only its writer id records the source of a single-source job, and the table had no such id before the first commit.
- **Test:** `RerunTest.endsASingleSourceJobThatHasNotCommitted` is expected to fail.
