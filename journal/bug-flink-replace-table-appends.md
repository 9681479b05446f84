# flink-replace-table-appends

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** **Open for a table that is declared in another catalog.** `REPLACE TABLE AS SELECT` keeps the former rows.
- **Cause:** Flink drops and creates its own catalog entry, and then plans an ordinary `INSERT`.
- **Fix:** The connector's catalog sees the drop. It cannot tell it from `DROP TABLE`, and Flink drops before it validates the new definition or runs the query, so both statements need `allow-drop`.
  Flink replaces no `TEMPORARY` table, so refusing every other declaration would close the remaining case. That was rejected, because it would stop every SQL job that follows the manual of a release.
  In another catalog, with `table.rtas-ctas.atomicity-enabled`, Flink creates the sink while it still handles the replacement, and the factory refuses it. Without that setting no
  connector can fix it. A recording connector on Flink 2.3.0 got equal tables, configurations, stack traces and calls for the statement and for a following `INSERT`,
  although it offered overwriting, staging and truncation. Only a catalog sees the drop.
  A second attempt was to refuse every table that `AS SELECT` has declared. An instrumented factory got the same classes, comment and column types from such a table as from
  `CREATE TABLE`, and Flink's converters build the tables of `CREATE` and `REPLACE ... AS SELECT` with the same code.
- **Cost:** None.
- **Test:** `SqlCatalogTest`, `SqlTest.refusesAnAtomicReplaceTable`, and `SqlTest.keepsNoFormerRowAfterAReplaceTable`, which is expected to fail.
