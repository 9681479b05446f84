# The unknown column `rowid` of a key file matched every row

A model tester found it.

**Symptom.** `id NOT IN (SELECT rowid FROM 'keys.csv')` deleted all rows, although the file's column is `row_id`.

**Cause.** The file was copied to a temporary table, which has the pseudo-column `rowid`.

**Fix.** The file's name denotes a view of that table.

**Test.** `UserSqlTest.refusesPseudoColumnOfKeyFile`.
