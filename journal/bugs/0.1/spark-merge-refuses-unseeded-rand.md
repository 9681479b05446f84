# `mergeInto` refused random functions without a seed

- **Found by:** A model tester.
- **Symptom:** An assignment of the DataFrame function `rand()`, `randn()`, `randstr(n)` or `uniform(a, b)` was refused with the advice to omit the seed.
- **Cause:** These functions pass a generated seed, which looked like the caller's.
- **Fix:** They share the [test for a generated seed](../open/merge-seeded-uuid-accepted.md) with `uuid` and `shuffle`.
- **Cost:** A caller's seed that Spark could have generated is now ignored for these functions too.
- **Test:** `RowChangeTest.assignsRandomValuesOfDataFrameFunctionsWithoutASeed`.
