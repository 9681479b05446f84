# flink-replace-table-appends

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** `REPLACE TABLE AS SELECT` kept the former rows.
- **Cause:** Flink drops and creates its own catalog entry, and then plans an ordinary `INSERT`.
- **Fix:** The connector's catalog sees the drop. It cannot tell it from `DROP TABLE`, and Flink drops before it validates the new definition or runs the query, so both statements need `allow-drop`.
  In another catalog, with `table.rtas-ctas.atomicity-enabled`, Flink creates the sink while it still handles the replacement, and the factory refuses it. Without that setting no
  connector can see the statement. A recording connector on Flink 2.3.0 got equal tables, configurations, stack traces and calls for the statement and for a following `INSERT`,
  although it offered overwriting, staging and truncation. Only a catalog sees the drop.
  A second attempt was to refuse every table that `AS SELECT` has declared. An instrumented factory got the same classes, comment and column types from such a table as from
  `CREATE TABLE`, and Flink's converters build the tables of `CREATE` and `REPLACE ... AS SELECT` with the same code.
  So the sink refuses each statement that may be a replacement: one in SQL, without a column list, through a declaration in another catalog that is not `TEMPORARY`, into a table that has commits. The option `assume-insert` settles it.
  A job with checkpoints is refused by its tasks, and only without state, because a failover of the job manager can plan the statement again.
- **Cost:** An `INSERT` of that form, as in the first release's manual, needs `TEMPORARY` or the option.
- **Test:** `SqlCatalogTest`, `SqlTest.refusesAnAtomicReplaceTable`, `refusesAStatementThatMayReplaceTheTable` and `acceptsEachStatementThatCannotReplaceTheTable`.
