# An integral Float or Double became another integer

Model-made directed tests of 9b1592aa found it.

**Symptom.** The `Float` 2^40 was stored as 1099511630000, and a predicate with it omitted the matching file. The Flink sink changed decimals in the same way.

**Cause.** `Literal.toDecimal` parsed `toString()`, which has only the digits that identify the value.

**Fix.** It converts an integral value exactly. A fraction keeps its text, so that 0.1 still fits a decimal column. Flink uses the same method.

**Test.** `NumberConversionTest.storesAndFindsIntegralJavaFloats`.
