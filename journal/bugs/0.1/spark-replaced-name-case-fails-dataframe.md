# A DataFrame failed after the case of a column name had changed

- **Found by:** A model tester.
- **Symptom:** After a rename of `id` to `ID`, by `ALTER` or [`REPLACE TABLE`](spark-replace-table-keeps-name-case.md), an earlier DataFrame or view failed with an error about an erased partition value.
- **Cause:** Spark accepts the new schema and requests the old name, but `SplitBatches` searched the requested columns for the new one.
- **Fix:** It searches for the requested name, at no cost.
- **Test:** `TableDefinitionTest.readsAnEarlierDataFrameAfterTheCaseOfItsNamesHasChanged`.
