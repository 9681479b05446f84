# After a collection, an upsert of nondeterministic keys conflicted with any commit

- **Found by:** Model-made reviews of cb78466b. 0.2.0 ran these upserts.
- **Symptom:** A session collected rows, and another job changed one. An upsert of other keys from local rows was then refused if its keys were nondeterministic, or if it shared a multi-insert with a directory. Beside another table's `INSERT` clause, 0.2.0 refused an upsert too.
- **Cause:** The check ran the write's query again to get its keys. That run could return other keys, and a multi-insert's plan does not show which query belongs to the write.
- **Fix:** `SparkShards.selectChanges` joins the change feed with the rows that the tasks have produced.
- **Cost:** If there are commits to compare, the check reads the uploaded changes instead of the query's input.
- **Test:** `EarlierReadTest.comparesTheKeysThatAnUpsertHasProduced`.
