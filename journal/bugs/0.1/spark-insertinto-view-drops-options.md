# `insertInto` on a temporary view dropped its options

- **Found by:** A model tester.
- **Symptom:** A rerun doubled its rows, and an overwrite with `replaceWhere` replaced the whole table.
- **Cause:** For a name in its session catalog, Spark builds a statement without the writer's options.
- **Fix:** That statement is refused, with the table's name, because the connector cannot know whether there were options.
- **Cost:** A call without options is refused too. SQL's `INSERT` into the view still works.
- **Test:** `InsertIntoTest.refusesAView`.
