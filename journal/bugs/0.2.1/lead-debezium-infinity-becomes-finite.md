# PostgreSQL's infinity became a finite date

Found by model-made tests of 0b923a3e.

- **Symptom.** `infinity` was stored as a date in 5877612 BC.
- **Cause.** Debezium's day number overflows.
- **Fix.** Its numbers for infinite dates and timestamps are invalid.
- **Cost.** An infinite timestamp is no longer stored as one in the year 294247.
- **Test.** `RecordTest.refusesInfiniteTimes`.
