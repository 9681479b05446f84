# Iceberg's Java reader missed the rows of a file outside the sample

**Symptom.** Iceberg 1.10 or earlier filtered a misread file wrongly if no inspection had found it. That took a table beyond the export's sample size, and a file from an earlier release, another Parquet writer or `migrate --inspect-sample`.
Any version did so on a standalone export, and after the manifest of such a file had been rewritten, unless the file was imported.

**Cause.** An export that skips a file selects server planning, which old clients and other catalogs lack. They were refused only for a known defect. A rewritten manifest kept the earlier finding only for imported files.

**Fix.** They are refused for any skipped file, and a manifest keeps the finding while it has an earlier file whose name is not exact. The refusal also hits large tables without a defect, and a Trino that uses Iceberg 1.10 or earlier, which can send the exemption header. Trino 483 uses 1.11.
A complete inspection in the background would avoid that, but would read every file once, and needs a stored result.

**Test.** `IcebergInspectionTest`.
