# Migration accepts a file that import would refuse

**Symptom.** In a source with over 256 new files, one that breaks the rules for foreign files can be migrated. An Iceberg file with neither field ids nor a name mapping then reads as nulls, and a legacy-calendar date without statistics can be shifted.

**Cause.** `migrate` inspects a sample, because reading 5 million footers and their string columns does not fit its time.

**Status.** Open. `--inspect-all` refuses the file.

**Test.** `ConversionTest.findsOneUnreadableFileAmongMany`.
