# Iceberg's reader missed rows of appended files

Model-made tests of 0b923a3e found it.

**Symptom.** Filters missed a NaN or a -0.0 that an Iceberg client had appended, and milliseconds were read as 1970.

**Cause.** Such files were committed unchanged, and the export took them for Tablelog's own.

**Fix.** An append rewrites such a file. For existing ones, the export inspects each file without the exact mark whose statistics allow a defect, also before a publication, and plans and properties protect it like an import. An export of an earlier revision is not served for such a table. Cost: a load waits for these reads, and the first load after the upgrade for a full export.

**Test.** `IcebergForeignFileTest.filtersAppendedMilliseconds`.
