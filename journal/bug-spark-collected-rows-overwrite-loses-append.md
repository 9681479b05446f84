# An overwrite from collected rows deleted an acknowledged append

**Open** for row changes, for rows that were collected through an RDD or Spark Connect, and for a second write of old rows after another collection, as `spark-row-change-from-collected-rows`.

- **Found by:** A model tester.
- **Symptom:** A job collected a table and overwrote it with those rows, without `read-version`. Rows that another job had appended in between were gone.
- **Cause:** Rows from the driver have no link to the query that produced them.
- **Fix:** They look like constants, so both are refused if another session has changed rows that this one has collected, and the error names `read-version`. `CollectedReads` ignores `count` and `show`, which made [an earlier attempt](bug-spark-checkpoint-overwrite-loses-append.md) refuse correct programs. It forgets its scans only when an overwrite, even a failed one, is followed by a new collection, so a retry passes only with new rows.
- **Not built:** The same rule for row changes. One `collect` would fail every later merge of a local list beside an appender, and a collected value can be any literal of a `DELETE`.
- **Test:** `EarlierReadTest.refusesAnOverwriteFromCollectedRowsUntilTheyAreCollectedAgain`. `refusesAMergeOfCollectedRowsThatHaveChanged`, `refusesASecondOverwriteFromStaleRowsAfterAnotherCollection` and `refusesAnOverwriteFromStaleRowsOfACollectedRdd` are expected to fail.
