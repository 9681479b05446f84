# The import of one Delta file revived a deleted row

Model-made directed tests of 9b1592aa found it.

**Symptom.** A copied partition directory with one Delta data file was imported without its deletion vector.

**Cause.** The rule for Delta's file names required two files.

**Fix.** It applies to one file too. A single file of plain Spark then needs its `_SUCCESS` marker. A renamed file of Delta or pyiceberg has no mark at all, so it cannot be recognized.

**Test.** `ImportTest.importsSingleFileWithDeltaNameOnlyBesideSuccessMarker`.
