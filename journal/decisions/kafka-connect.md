# A Kafka Connect sink without a coordinator

Iceberg's sink elects a coordinator, collects files over a control topic, and can repeat files after a rebalance. A table that takes hundreds of commits a second needs neither.

**Chosen.** Each topic partition is a writer. Its batches are numbered consecutively, name their predecessor, and have the topic's id and the offset range as their source id.
Every outcome but a plain success has one recovery: discard the buffer, read the last batch, and seek. That covers stale tasks, unknown outcomes, replaced columns and outages.

| Option | Why not |
|---|---|
| Offsets as batch numbers | Two tasks cut the same offsets into different batches, and both commit. |
| One group for all of a task's upserts | The sequencer decides each batch separately. Kafka orders only one partition, so separate commits lose no order. Appends do commit as a group, because they share files. |
| Committing in `preCommit` | It runs every 60 s by default, and a failure there makes Connect rewind to the consumer group's offsets. |
| The topic's name as its identity | After a topic is created again, the stored offset silently skips its first records. Connect does not expose topic ids, so the sink needs an admin client, and checks the id before each commit. |
| Converting each record on arrival | A new column would need a commit in the middle of a call, and a seek there. |
| Debezium events on a table with a sequence column | PostgreSQL's default replica identity gives a delete no value, or 0, for that column, and the delete would have no effect. It is refused. |

**Run.** One Kafka 4.1.1 broker, two distributed workers with two tasks for each connector, one table server and a local warehouse, on a busy machine. 450,000 appended records and
450,000 skewed Debezium-style events arrived in 90 s. Each worker was paused beyond its session timeout, and one worker and the server were killed. Both tables had exactly the expected rows,
after four refused commits of stale tasks. After a reset of the offsets through the REST API, two tasks wrote 429,000 two-column records again within 2 s.

**Found by a model-made review**, each with a test in `RecordTest`:

| Symptom | Fix |
|---|---|
| The JSON number 1234567890123456.78 was stored as 1234567890123456.80. | A double without a schema is invalid if the column has several values within its precision. |
| Debezium's placeholder for a UUID array replaced the stored array. | The sink recognizes it. |
| After an update of the key, a column with a placeholder became null. | The event is invalid. |
| The output of `TimestampConverter` was refused without a schema. | It is accepted. |
| With `add-columns`, the first batch after a dropped column was invalid. | The sink reads the current schema. |
| The buffer's size ignored absent columns, so a backlog for a wide table could exceed the size limit of a change batch. | Each column counts 8 bytes for each record. |

Not run: a real Debezium connector, Avro or Protobuf converters, other Kafka versions, and a comparison with Iceberg's sink.

**After a forced promotion** the table's offsets are behind the consumer group's, so tasks read the lost records again. A partition with no batch in the replica resumed at the group's offset
and skipped them. It is now refused unless it starts at 0. Iceberg's Spark sink had the same fault with its checkpoint, so a promoted table requires each epoch's predecessor.
