# The feed does not delete the values of a Delta column that is declared again (open)

- **Found by** a model-made test of the fixes to 0.2.0, with [a related bug](../0.2.1/fix11-feed-misses-readded-delta-column.md).
- **Symptom.** A Delta table without column mapping loses a column and declares it again, over a file that stores it. A copy from before the drop keeps `(1, old)` if it matches columns by name and ignores the drop. It gets a delete of `(1, null)` and an insert of `(1, old)`, and has the row twice if it matches whole rows.
- **Cause.** The second declaration has a new field id, and the drop of a column has no changes, as on any table.
- **Why no change of the feed fixes it.** Matching Delta columns by stored name would make the drop delete `(1, old)` and insert `(1, null)`. But a copy that follows the manual has `(1, null)` for that version, because the new column is null in older rows, and would get a delete of a row that it lacks. The two copies differ, so no list of changes takes both to `(1, old)`. The feed keeps the documented rule.
  Reusing the field id would repair no existing table, and the new column may have another type.
- **Test.** `CatchUpFeedTest.deletesTheEarlierValuesOfAStoredColumnThatTheSourceDeclaresASecondTime` is the expected failure.
