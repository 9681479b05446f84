# The check of a merge evaluated rows that an inferred filter excludes

- **Found by:** Model-made tests of d05d1996, of which it is a regression.
- **Symptom:** After a collection and another job's commit, a `MERGE` from local rows joined with a lookup table failed with `CAST_INVALID_INPUT`, `DIVIDE_BY_ZERO` or an error of a Python UDF, for a row that the join excludes.
- **Cause:** `CollectedRowCheck` disabled constraint propagation for its whole plan. The source's joins lost their inferred filters, such as `code IS NOT NULL`, so the check evaluated rows that the merge does not.
- **Fix:** The check is planned with the session's setting of constraint propagation.
- **Cost:** [`fix13-merge-check-casts-excluded-key`](../open/fix13-merge-check-casts-excluded-key.md) is open again.
- **Test:** `EarlierReadTest.evaluatesNoRowThatAMergeSourceExcludes`.
