# spark-collection-hash-differs-from-rows

- **Found by:** A model tester.
- **Symptom:** **Open.** In PySpark, other rows from `parallelize(range(...))` count as a duplicate, and an equal list in another order is refused.
- **Cause:** `SourceDescriptions.hashElements` hashes the elements of the root RDD. They are empty for a range, and pickled batches for a list.
- **Fix:** Hashing the evaluated rows [ran user functions twice](bug-spark-rerun-beside-foreachbatch-runs-query.md).
- **Cost:** None.
- **Test:** None.
