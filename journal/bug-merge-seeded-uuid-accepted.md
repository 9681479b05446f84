# An assignment ignored the seed of `uuid` and `shuffle`

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `UPDATE t SET token = uuid(1)` stored another value in each run.
- **Cause:** Only the functions that mark an explicit seed were refused. After analysis these two always have one.
- **Fix:** The parsed statement is checked. The DataFrame functions pass a seed whether or not the caller gave one, so they are still accepted and their seed is still unused.
- **Test:** `RowChangeTest.refusesASeedThatAnAssignmentWouldIgnore`.
