# Iceberg 1.10 misses the rows of a file outside the sample

**Symptom.** Iceberg 1.10 or earlier filters a misread file wrongly if no inspection has found it. That takes a table beyond the export's sample size, and a file from an earlier release, another Parquet writer or `migrate --inspect-sample`.

**Cause.** An export that skips a file selects server planning, which those clients lack. It refuses them only for a known defect.

**Status.** Open. Refusing them for any skipped file would also refuse Trino, which reads such files correctly, on large tables without any defect. A complete inspection in the background, with a stored result, would close it.

**Test.** `IcebergInspectionTest.refusesAClientWithoutServerPlanningForAnUninspectedFile`.
