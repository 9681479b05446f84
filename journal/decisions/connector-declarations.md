# Declarations in place of the connectors' guesses

## Kafka Connect

Four wrong results had one cause: equal records are right for one source and wrong for another.

| Records | Right for | Wrong for |
|---|---|---|
| An insert over a stored row, and a delete | a repetition after Debezium's crash | a deferrable key |
| An event that lacks a column | a dropped column, or one that another writer maintains | a generated column |
| A null `numeric` | a null | `NaN` |
| A negative `int64` | a signed column | an overflowed unsigned one |

The sink compared old images with stored rows to tell the first pair apart. Of 60 random histories with shared keys, 16 ended silently wrong and 5 were refused, and replays of ordinary keys were refused too.
A larger attempt [broke ordinary keys](../bugs/0.3.0/kafka-deferrable-key-loses-row.md). The comparisons are deleted. Any event can belong to a deferrable key, so that declaration is required at the start.
It now covers the table's key instead of the records' key, because the sink applies events by the former.

The other three are required by the first row that needs one. The error then names the column, which an example configuration that is copied whole would not.
The cost is a stopped task, for instance at the first `ADD COLUMN` of a source.

| Rejected for generated columns | Why |
|---|---|
| A list of the columns that may be absent | With `add-columns`, one task adds a column while another still has older events, so each new column would stop a task. |
| Store in the position which columns have appeared | It misses a column that never appears, and refuses the replay of an old topic into a new table. |
| Refuse only if the stored row has a value | New rows would still get null. |
