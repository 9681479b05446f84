# flink-sql-decimal-scale-changes-value

- **Found by:** A model tester. 9b1592aa has it too.
- **Symptom:** The SQL sink stored 123.46 as 1.2346 if `ROUND` or `TRUNCATE` took its digit count from a column.
- **Cause:** The sink copied the unscaled value, and assumed the scale of the SQL type. These functions return another scale. Flink's serializer makes the same
  assumption, and the sink adds an exchange after a union or an input of another parallelism.
- **Fix:** A value with another scale or a larger precision goes through the checked conversion, and the sink's exchange rescales it first. An exchange within the query is
  Flink's own, and changes such a value for any sink.
- **Cost:** One comparison for each decimal.
- **Test:** `SqlTest.storesADecimalWhoseScaleDiffersFromThatOfItsSqlType`.
