# A table with column mapping could import no file

Model-made tests of 0b923a3e found it.

**Symptom.** A file with the table's own column names was refused as ambiguous.

**Cause.** Such a table reads files without field ids only by physical names.

**Fix.** `--rewrite` reads the files by the table's names and copies all, and the refusal says so. Mapping the current names lost, because an uninspected migrated file may store a dropped column under one.

**Test.** `ConversionTest.importsFilesWithTheColumnsNamesByCopyingThem`.
