# A row change committed after a concurrent schema change

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** A `MERGE` succeeded after another process had added, replaced or swapped a column that it wrote. Its values were lost or stored in another column.
- **Cause:** `StatementRun` compared the definitions only after a refused commit, and an `alter` alone refused none.
- **Fix:** `StatementRun` gives its transaction a `DefinitionCheck`, so the log refuses the commit and the statement restarts or fails. This covers Spark, `DataEngine` and the command line. A restart repeats all of the statement's work. A Spark overwrite keeps its new files after `ADD COLUMN`, and repeats only its deletion; it fails after other schema changes. With servers of earlier releases the check runs just before the commit, which leaves one round trip unprotected.
- **Test:** `ConcurrentAlterTest`.
