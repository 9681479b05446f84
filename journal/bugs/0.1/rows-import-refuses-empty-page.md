# Import refused a page without values

A model tester found it.

**Symptom.** A valid file of pyarrow failed with "Reading past RLE/BitPacking stream".

**Cause.** parquet-java's column reader reads a level from each page that it is given.

**Fix.** `ColumnChunkReader` skips pages without values.

**Test.** `ForeignFileTest.importsChunkWithEmptyPage`.
