# A double became another decimal

Model-made directed tests of 9b1592aa found it.

**Symptom.** The Parquet double 1234567 was stored in `decimal(38, 18)` as 1234567.00000000003801088.

**Cause.** DuckDB's cast scales in floating point, and the check cast the result back, which removed the error.

**Fix.** `Sql.formatWidestDecimal` converts an integer exactly, and a fraction through its shortest text. Parquet input and the assignments of an update both use it, at any depth. It costs a conversion to text for each such value.

**Test.** `NumberConversionTest.storesFloatingPointNumberAsEqualDecimal`.
