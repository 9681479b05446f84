# conn3-kafka-row-moved-between-topics-is-lost

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** Rows that moved between PostgreSQL partitions or tables were lost if one table had their topics, or a router added the source table to the record's key.
- **Cause:** The delete and the create were in different Kafka partitions. The check covered only partitions above 0, and ignored the router's field.
- **Fix:** In `debezium` mode, the task fails for that field, and if several topics have offsets in one table, unless `tablelog.source.partitioned-by-table-key` declares that no key moves. The events do not show whether one can.
- **Cost:** Sinks of shards with disjoint keys need that declaration. Without it, a connector with several topics lists the table's writers at each commit.
- **Test:** `RecordKeyTest.refusesEventsOfSeveralTopicsForOneTable`, `refusesEventsOfSeveralPartitionsWithAnotherKey` and `appliesEventsOfSeveralTopicsWithATableEach`.
