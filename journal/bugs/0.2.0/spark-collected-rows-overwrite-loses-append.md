# An overwrite from collected rows deleted an acknowledged append

Row changes and other ways to collect have [their own fix](../open/spark-row-change-from-collected-rows.md).

- **Found by:** A model tester.
- **Symptom:** A job collected a table and overwrote it with those rows, without `read-version`. Rows that another job had appended in between were gone.
- **Cause:** Rows from the driver have no link to the query that produced them.
- **Fix:** They look like constants, so both are refused if another session has changed rows that this one has collected, and the error names `read-version`. `CollectedReads` ignores `count` and `show`, which made [an earlier attempt](spark-checkpoint-overwrite-loses-append.md) refuse correct programs. It forgets its scans only when an overwrite, even a failed one, is followed by a new collection, so a retry passes only with new rows.
- **Test:** `EarlierReadTest.refusesAnOverwriteFromCollectedRowsUntilTheyAreCollectedAgain`.
