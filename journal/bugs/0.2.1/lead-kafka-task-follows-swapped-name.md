# lead-kafka-task-follows-swapped-name

- **Found by:** A model-made review, and reproduced with a Connect worker.
- **Symptom:** After two tables swapped names, a restarted task continued in the other table without an error. That table lacked the records since its copy, or got some twice.
- **Cause:** The task trusted the consumer group's offset, or an outdated one of the table, and nothing recorded which table the connector had written.
- **Fix:** The metadata of the group's offsets names the table's id, and a hash of the configured warehouse and name. A task fails if the same settings now give another table, until the offsets are set or reset.
  An undrop, a promotion, `REPLACE TABLE` and a change of `tablelog.table` continue. Connect erases the metadata of partitions that `preCommit` omits, so the task returns all offsets or none.
- **Cost:** Each assignment reads the group's offsets. A table that was dropped and created again needs a `PATCH` or `DELETE` too. Offsets that 0.2.0 stored, or that Kafka has expired, name no table, so a swap is not detected from them.
- **Test:** `ConnectWorkerTest.refusesToContinueInAnotherTableAfterASwapOfNames`; in `ExactlyOnceTest`, `refusesTheGroupsOffsetOfAnotherTableWithTheSameName` and the four tests after it.
