# Floating-point filters missed files

The case of -0.0 has [its own entry](iceberg-spark-misses-negative-zero.md).

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `score > 1` missed a file of only NaN. A server plan missed the float 7.038531E-26, and its residual failed on an infinity.
- **Cause.** Iceberg skips a file whose NaN count equals its row count. A JSON literal was rounded to a double and then to a float, and an infinity arrived as a string.
- **Fix.** Such a NaN count is omitted. The plan and its residual round a literal once, and express an infinity by finite bounds. An export has a revision, so the committer repeats the full export of a stored one once.
- **Test.** `IcebergLayoutTest.aFileOfOnlyNanIsGreaterThanAnyValue`, `IcebergCatalogTest.keepsTheValueOfAFloatLiteralInThePlanAndItsResidual`, `ExportRepairTest.replacesAnExportWithoutARevision`
