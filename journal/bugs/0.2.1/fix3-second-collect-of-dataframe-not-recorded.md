# A second collection of a DataFrame was not recorded

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** A retry collected the same DataFrame, got its old rows, and undid a commit, because an error handler's query had replaced the first collection.
- **Cause:** Collections were recorded when a plan was prepared or first executed, and Spark does both once.
- **Fix:** `RepeatedCollections` records the scans again whenever another action gets the executed plan.
- **Cost:** It replaces a private field of Spark's `QueryExecution`.
- **Test:** `EarlierReadTest.validatesEachCollectionOfOneDataFrame`.
