# The check of a merge casts a key that its source excludes

**Open.** The merge changes nothing, and runs with `try_cast` or `read-version=none`.

- **Found by:** Model-made tests of 6ae833af. 0.2.0 ran the merge.
- **Symptom:** After a collection and another job's commit, a `MERGE` that casts the keys of local rows which an `IN` or `EXISTS` subquery selects fails with `CAST_INVALID_INPUT`.
- **Cause:** For the check's semi join, Spark infers that the cast key is not null, and pushes that filter below the subquery's join.
- **Failed attempt:** d05d1996 planned the check without constraint propagation. The source's own joins then [lost their inferred filters](../0.2.1/fix18-merge-check-drops-inferred-guard.md), which failed other valid merges, so it was undone.
- **Not built:** Stopping only the inference from the check's semi join, by optimizing the source first or by a join condition that implies no constraint. Either changes the plan of every such check, and no time remained to test that before the release.
- **Test:** `EarlierReadTest.castsNoKeyThatASubqueryOfAMergeSourceExcludes` is expected to fail.
