# changelog-computed-column-shifts-column-list

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With a computed column in the declaration, `INSERT INTO t (id, city)` left `city` unchanged, and set the next column to null.
- **Cause:** Flink's indexes of a column list count computed columns. `SqlSink` looked them up among the physical ones.
- **Fix:** It looks them up among all declared columns.
- **Cost:** None.
- **Test:** `ColumnListTest.resolvesAColumnListAfterAComputedColumn`.
