# `save` ignored `overwriteSchema` and cast its input

- **Found by:** A model tester.
- **Symptom:** An overwriting `save` with `overwriteSchema=true` kept the old column types, and stored 2.7 as 2.
- **Cause:** Only the staged table of `saveAsTable` applied the option. Other overwrites accepted it, and Spark cast their input to the existing columns.
- **Fix:** `CheckOverwriteSchema` refuses such a write unless its input has the table's columns, with the same or narrower types. The message names `saveAsTable`, the only method for which the manual offers the option. The input of such a write is analyzed twice.
- **Test:** `WriteOptionsTest.refusesOverwriteSchemaIfTheWriteCannotChangeTheColumns` and `checksOverwriteSchemaInSql`.
