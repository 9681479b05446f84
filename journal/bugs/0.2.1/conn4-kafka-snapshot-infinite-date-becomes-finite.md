# conn4-kafka-snapshot-infinite-date-becomes-finite

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** The dates `infinity` and `-infinity` of Debezium's snapshot were stored as dates in the years -1701532 and -1711471.
- **Cause:** The sink knew only the year to which the log's encoding overflows.
- **Fix:** Every date before the year -1,000,000 is invalid. PostgreSQL has none before 4713 BC.
- **Test:** `RecordTest.refusesInfiniteTimes`.
