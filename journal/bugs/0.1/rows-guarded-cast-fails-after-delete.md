# rows-guarded-cast-fails-after-delete

- **Found by:** A model tester.
- **Symptom:** After any delete, `kind = 'age' AND value::INT < 18` failed on a row that the first term excludes.
- **Cause:** A fix hid all columns of files with deleted rows from the optimizer.
- **Fix:** That [attempt](rows-deleted-row-struct-cast-evaluated.md) is undone.
- **Cost:** None. Its bug has another fix.
- **Test:** `QueryTest.deletesByAGuardedCastAfterAnotherDelete`, which fails with that attempt applied again
