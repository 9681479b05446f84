# A query changed the bytes of a GeoParquet column

Model-made directed tests of 9b1592aa found it.

**Symptom.** Big-endian WKB was returned as little-endian until a compaction.

**Cause.** DuckDB converted the column to a geometry by the footer's key `geo`, and back.

**Fix.** Every connection disables that conversion.

**Test.** `ForeignFileTest.readsStoredBytesOfGeoParquet`.
