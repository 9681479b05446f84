# A `DELETE` from a filtered view emptied the table

- **Found by:** A model tester.
- **Symptom:** `DELETE FROM v` removed all rows if `v` selected a large partition or an earlier version.
- **Cause:** The scan absorbed the view's filter, and Spark plans a `DELETE` from a bare scan as a truncation.
- **Fix:** The truncation checks the running statement, so it also refuses after `ADD JAR`. No row change accepts a time-travel target.
- **Test:** `RowChangeTest.deletesFromAViewOnlyIfItHasAllRowsOfTheTable`.
