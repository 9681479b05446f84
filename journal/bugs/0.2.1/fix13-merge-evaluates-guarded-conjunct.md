# The check of a merge evaluated a conjunct without its guard

- **Found by:** Model-made tests of 6ae833af, of which it is a regression.
- **Symptom:** After a collection, a `MERGE` from local rows with a `uuid()` column and the filter `divisor <> 0 AND 10 / divisor > 1` failed with `DIVIDE_BY_ZERO`.
- **Cause:** The check optimized each conjunct alone, and Spark's optimizer evaluates a filter of local rows.
- **Fix:** The check leaves the source's filters unchanged.
- **Cost:** A source with a nondeterministic final filter [is refused](../open/spark-merge-of-random-keys-refused.md) beside a commit of any collected row.
- **Test:** `EarlierReadTest.evaluatesNoRowThatAMergeSourceExcludes`.
