# Enabling column mapping failed a catch-up without a remedy

Model-made tests of 0b923a3e found it.

**Symptom.** The error said that a field id was not unique.

**Cause.** Delta gave a column the id of a list's element, and the schema was built before the check of ids.

**Fix.** The run is refused with its cause and remedy, and the manual lists it. Keeping the table's ids lost: later files store Delta's, which Iceberg readers use.

**Test.** `ConversionTest.namesAColumnMappingThatTakesTheIdOfAnElement`.
