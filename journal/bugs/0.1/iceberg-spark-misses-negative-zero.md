# Iceberg's Spark reader missed -0.0

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `x = 0` returned none of 500 rows of -0.0.
- **Cause.** Iceberg skips a row group whose dictionary lacks the literal, and distinguishes the two zeros.
- **Fix.** The footer of a new file does not state that a floating-point dictionary holds every value, so Iceberg reads the row group. In a server plan, a comparison with zero has [a residual that skips no row group](iceberg-spark-misses-imported-nan.md), for any file.
- **Cost.** No reader prunes by those dictionaries.
- **Other files.** [Import refuses such a file, and the catalog selects server planning](../../decisions/misread-files.md). The reader decides from the data file's footer and dictionary alone, and no table property disables that. [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) returns 0 of 500 rows on a table that Iceberg 1.12 wrote.
- **Large tables.** The export read only a sample of a large table's own files, and took the others for exact. Now a skipped file selects server planning. That alone would have affected every large table with a floating-point column, so the writer marks its files by `.x.` in their names, which earlier releases ignore. A file attribute would have needed a format feature. A prefix was tried first, but cleanup then took the files for foreign objects, and left a dropped table's rows. Marked files are never read, which also removes two or more requests for each streamed file from every publication. `IcebergInspectionTest` covers both cases.
- **Test.** `IcebergReaderTest.skipsNoRowGroupWithZeroOfOtherSign`, `selectsServerPlanningForNegativeZeroOfEarlierWriter` and `importsMisreadFileInPlaceOnlyOnRequest`.
