# Format 3 served the source's row ids

Model-made tests of 0b923a3e found it.

**Symptom.** On `/iceberg-v3`, different rows of a migrated table had one `_row_id`.

**Cause.** Iceberg's reader prefers stored lineage to the manifest's.

**Fix.** Stored lineage in a foreign file is a defect in format 3. Cost: Java clients are refused there until `compact --all`; format 2 is unaffected.

**Test.** `IcebergForeignFileTest.refusesTheLineageOfASourceOnlyInFormat3`.
