# `purge` ignored a table that a rename had replaced

Found by model-made tests of 0b923a3e. After `drop users` and `rename users_new users`, the purge was complete although the dropped table stored the row. So it was with two dropped tables of one name.

**Cause.** Predecessors were sought only in the table's own log.

**Fix.** The purge also purges each directory that the catalog lists as dropped with that name, under that table's own retention, and reports `DROPPED_TABLE` until it is erased.

**Cost.** Each purge reads the catalog, and runs a pass over each such directory.

**Test.** `ErasureCoverageTest.purgeCoversADroppedTableOfTheSameName`.
