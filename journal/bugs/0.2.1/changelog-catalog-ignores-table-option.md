# changelog-catalog-ignores-table-option

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `CREATE TABLE ... WITH ('table' = 'sales.orders')` in Tablelog's catalog created an unrelated empty table.
- **Cause:** The catalog ignored every qualified `table` option, because `LIKE` copies the one that it set itself.
- **Fix:** It sets `catalog-table` instead, and refuses every `table` option.
- **Cost:** None.
- **Test:** `SqlCatalogTest.refusesAStatementWithoutEffect`.
