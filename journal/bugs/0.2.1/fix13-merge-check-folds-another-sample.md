# The check of a merge compared another random sample

- **Found by:** Model-made tests of 6ae833af.
- **Symptom:** A `MERGE` of collected rows that it filtered by `rand()` undid another job's update.
- **Cause:** Spark's optimizer evaluates nondeterministic expressions over local rows, so the optimized check looked deterministic. The merge also had a UDF, which the check had pruned or removed, so it drew its sample in tasks, and got other rows.
- **Fix:** `CollectedRowCheck` decides whether the comparison is deterministic with the rule `ConvertToLocalRelation` excluded, and the source keeps all its filters.
- **Cost:** A second run of the optimizer for a plan with a nondeterministic expression. Uncached local rows with nondeterministic keys or filters [are refused](../open/spark-merge-of-random-keys-refused.md) beside a commit of any collected row, even if both runs would agree. So are those with a [nondeterministic value that Spark cannot prune](fix18-merge-with-uuid-value-refused.md).
- **Test:** `EarlierReadTest.refusesAMergeWhoseLocalRowsPassANondeterministicFilter` and `comparesTheCachedRandomKeysOfAMergeSource`.
