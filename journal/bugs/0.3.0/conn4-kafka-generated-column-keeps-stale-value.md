# conn4-kafka-generated-column-keeps-stale-value

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** A stored generated column kept the value of Debezium's snapshot after its input had changed, and was null in new rows.
- **Cause:** PostgreSQL's log omits the column, and an event sets only the columns that it has.
- **Fix:** [A declaration](../../decisions/connector-declarations.md) is required for a streamed event that lacks a column, because the events equal those after a `DROP COLUMN`.
- **Test:** `PostgresDeclarationTest`.
