# Parquet decimals of over 38 digits were rounded

Model-made directed tests of 9b1592aa found it.

**Symptom.** The `DECIMAL(76, 38)` value 1234567890123456789 was stored as 1234567890123457024.

**Cause.** DuckDB reads such a column as DOUBLE, and the conversion checked only the rounded value.

**Fix.** `FileRules.checkInputFile` refuses the type by the footer, at any depth and in key files, and names the remedy. Neither DuckDB nor the project's reader has such a type, so these files are refused even if their values would fit.

**Test.** `ForeignFileTest.refusesDecimalWithMoreThan38Digits`.
