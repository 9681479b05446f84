# A partition in the year 10000 failed every query

Model-made directed tests of 9b1592aa found it.

**Symptom.** The directory `valid_until=+10000-01-01` was imported, and queries failed with "invalid date field format".

**Cause.** Java prints such a year with a plus sign, which DuckDB does not parse.

**Fix.** `Scalars.formatValue` omits the sign.

**Test.** `ImportTest.readsPartitionsOfExtremeYears`.
