# An Iceberg append lost a partition value

Model-made tests of 0b923a3e found it.

**Symptom.** A file whose partition value was only in its manifest entry was committed with nulls.

**Cause.** The entry's partition was never read.

**Fix.** The append is refused if the entry has a partition value for a column that the file lacks.

**Test.** `IcebergForeignFileTest.refusesAPartitionValueThatOnlyTheManifestHas`.
