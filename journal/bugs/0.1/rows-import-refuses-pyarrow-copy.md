# Import refused a file that pyarrow derived from a data file

A model tester found this regression, which the fix of `operator-import-adopts-reserved-field-ids` caused. No release has it.

**Symptom.** pyarrow read a file of `overwrite`, filtered it and wrote a new file. Import refused that as part of a Tablelog table.

**Cause.** pyarrow copies footer keys to its output, and import took the key `tablelog.data-file` as proof of the writer.

**Fix.** The key counts only if the footer's `created_by` names DuckDB, through which Tablelog writes it.

**Test.** `ForeignFileTest.importsFileOfOtherWriterThatCopiedTablelogFooterKey`.
