# After a collection, a merge of nondeterministic keys conflicts with any commit

**Open.** The merge changes nothing, and runs with `read-version=none`.

- **Found by:** Model-made reviews of cb78466b. 0.2.0 ran these merges.
- **Symptom:** A session collected rows, and another job changed one. A `MERGE` of other keys from local rows was then refused, if its source deduplicated by `monotonically_increasing_id`, filtered by `rand()`, or generated its keys. So is one with a [nondeterministic value that Spark cannot prune](../0.2.1/fix18-merge-with-uuid-value-refused.md).
- **Cause:** The check of [collected rows](spark-row-change-from-collected-rows.md) runs the source again, and cannot use a result that may differ from the merge's.
- **Failed attempt:** 6ae833af removed the nondeterministic conjuncts of the source's final filters, to get a superset of its keys. It [lost an update](../0.2.1/fix13-merge-check-folds-another-sample.md) and [failed valid merges](../0.2.1/fix13-merge-evaluates-guarded-conjunct.md), so it was undone.
- **Not built:** The check precedes the planner's scan of the source, so it cannot use the produced rows [as an upsert does](../0.2.1/spark-upsert-of-random-keys-refused.md). A local checkpoint of the source would serve both, but fails with a lost executor, and evaluates columns that the merge does not use.
- **Test:** `EarlierReadTest.mergesNondeterministicKeysAfterACommitOfAnotherKey` is expected to fail.
