# conn4-kafka-generated-column-keeps-stale-value

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** A stored generated column kept the value of Debezium's snapshot after its input had changed, and was null in new rows.
- **Cause:** PostgreSQL's log omits the column, and an event sets only the columns that it has.
- **Open:** The events equal those after a `DROP COLUMN`, and those for a table with a column that another writer maintains. Refusing them, or storing null, would break those valid uses, so neither was built. The guide's remedy, `column.exclude.list`, was not run.
- **Test:** `IncompleteEventTest.keepsNoOutdatedValueOfAGeneratedColumn`, an expected failure.
