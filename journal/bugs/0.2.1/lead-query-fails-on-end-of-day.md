# A query failed on the time 24:00

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `query` of `TIME '24:00:00'` failed with "Invalid value for NanoOfDay", or in a struct with a `NullPointerException`.
- **Cause:** DuckDB's JDBC driver converts a time to `LocalTime`, which ends before 24:00.
- **Fix:** Times cross JDBC as text, and keep their printed form. One inside a tuple or a union still takes the driver's conversion; no table has any of these types.
- **Test:** `QueryTest.returnsTimesOfDayAsText`.
