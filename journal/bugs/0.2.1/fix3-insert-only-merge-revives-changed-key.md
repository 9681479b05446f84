# An insert-only merge restored a changed key

- **Found by:** Model-made tests of 6a1d3cfe.
- **Symptom:** After another job had updated a join column, a merge of collected rows inserted the row again under its old value.
- **Cause:** For such a merge, only deletions counted as removals.
- **Fix:** A pre-image counts too, unless its commit adds a row with the same join columns.
- **Test:** `EarlierReadTest.refusesAnInsertOnlyMergeOfAKeyThatAnUpdateHasChanged`.
