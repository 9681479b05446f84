# After a collection, a merge with a nondeterministic value conflicts with any commit

**Open,** as a case of [`spark-merge-of-random-keys-refused`](../open/spark-merge-of-random-keys-refused.md). The merge changes nothing, and runs with `read-version=none`.

- **Found by:** Model-made tests of d05d1996, of which it is a regression.
- **Symptom:** A session collects rows, and another job changes one. A `MERGE` of other, constant keys from local rows fails with `CommitConflictException`, if a `uuid()` column is an input of a `UNION`, a `DISTINCT`, a struct or a repartition.
- **Cause:** `CollectedRowCheck.isDeterministic` excludes the rule `ConvertToLocalRelation`, and Spark cannot prune the column from these plans, so the comparison counts as nondeterministic.
- **Not undone:** The exclusion fixes a [lost update](fix13-merge-check-folds-another-sample.md), which is worse than this refusal. No other fix was attempted.
- **Test:** `EarlierReadTest.mergesAnUnprunableNondeterministicValueAfterACommitOfAnotherKey` is expected to fail.
