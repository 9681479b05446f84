# Import accepted a VARIANT column, and queries failed

Model-made directed tests of 9b1592aa found it.

**Symptom.** The table got a struct of the encoding's fields, which DuckDB read as a VARIANT. Invalid text in a column with the JSON annotation failed likewise.

**Cause.** Import checked annotations only on scalars, and DuckDB interprets both annotations.

**Fix.** Import refuses VARIANT. A committed file with either annotation is read through a copy of the needed columns whose footer lacks it. For a local file, that copy is a new cost.

**Test.** `ForeignFileTest.refusesVariantColumn`, `readsCommittedVariantColumnAsItsStruct` and `readsInvalidTextOfJsonColumn`.
