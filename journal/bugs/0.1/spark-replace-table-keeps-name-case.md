# `REPLACE TABLE` kept the old case of a name

- **Found by:** A model tester.
- **Symptom:** After a replacement with `userId`, the table still had `USERID`.
- **Cause:** Columns that differ only in case count as the same, so the statement was an overwrite without a schema change.
- **Fix:** The overwrite renames those fields in its commit. Creating a new table would have ended the history.
- **Test:** `TableDefinitionTest.replacesTheCaseOfNamesAndKeepsTheHistory`.
