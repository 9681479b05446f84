# `ALTER TABLE` used a stale schema

- **Found by:** A model tester.
- **Symptom:** Under `max-staleness`, `DROP COLUMN IF EXISTS` succeeded and kept a column that another process had just added.
- **Cause:** Spark loads the table of an `ALTER` as for a read, and omits a change that this schema does not need.
- **Fix:** `ResolveWriteTargets` reads the head before Spark resolves the table. An `ALTER` costs further reads of the head.
- **Test:** `CatalogTest.altersTheHeadDespiteMaxStaleness`.
