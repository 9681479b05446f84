# `REPLACE WHERE` accepted rows outside its condition

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** Each rerun of `INSERT INTO t REPLACE WHERE region = 'a' VALUES (1, 'a'), (2, 'b')` added another copy of the second row.
- **Cause:** Only the `replaceWhere` option was checked against the written rows.
- **Fix:** The condition of every overwrite is checked, including `overwrite(condition)` and a static `PARTITION` clause. That costs one projection of each written row.
- **Test:** `WriteOptionsTest.refusesRowsOutsideTheConditionOfAnOverwrite`.
