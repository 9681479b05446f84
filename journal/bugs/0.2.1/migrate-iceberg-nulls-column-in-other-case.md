# Iceberg's reader returned null for a column in another letter case

Model-made tests of 0b923a3e found it.

**Symptom.** A Delta table had `userid`, its files `userId`, and the exported name mapping only the former.

**Cause.** The migration matched names ignoring case, and did not record the files' spellings.

**Fix.** Each inspected spelling joins the name mapping. The export refuses Java clients for a spelling that the mapping lacks, and for field ids on only some columns, until `migrate` records it or the file is rewritten. Cost: the export reads each footer of a table that was not fully inspected.

**Test.** `IcebergForeignFileTest.mapsEveryNameOfAMigratedFile` and `refusesASpellingThatAnEarlierReleaseDidNotMap`.
