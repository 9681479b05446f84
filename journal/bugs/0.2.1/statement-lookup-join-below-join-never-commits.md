# statement-lookup-join-below-join-never-commits

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** An `INSERT` that looked up its target and then joined another table failed beside a stream. So did one with two lookups under one `WHERE`.
- **Cause:** The lookup was removed without the conjuncts above the second join, which then read missing columns.
- **Fix:** `ConditionalSource` passes each conjunct down to the row-wise input whose columns it reads. A conjunct that combines the lookup's columns with those of a later join still cannot catch up.
- **Cost:** None.
- **Test:** `TargetReadTest.catchesUpWithOtherWriters`.
