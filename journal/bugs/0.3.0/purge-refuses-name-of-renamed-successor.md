# `purge` refuses the name of a dropped table whose successor was renamed

- **Found by** model-made tests of the changes for release 0.2.1.
- **Symptom.** After `drop t`, `create t` and `rename t q`, `purge t` exits with 2: "Table t does not exist in WAREHOUSE; it was renamed to q". It erases nothing, although the dropped table's rows are still stored. `purge t/` erases them.
- **Cause.** `PurgeJob` first resolves the name to a directory. `CatalogClient.resolveDirectory` finds the directory that holds the name, or one that released it after a drop. The successor reused the dropped table's directory, which now holds the name `q`, so it is neither.
- **Fix.** A name without a directory is searched among the former drops, and that directory is purged up to the drop. It keeps its own retention, because `--retention` would expire the history of a table that the command did not name.
- **Test.** `PurgeCommandTest.erasesTheExpiredTableOfAFreeName` and `erasesADroppedTableByNameAfterItsSuccessorIsRenamed`.
