# Files that DuckDB wrote had no checksums

Model-made directed tests of 9b1592aa found it.

**Symptom.** A flipped bit in a file of `overwrite`, or of a large Parquet `append`, was read as another value.

**Cause.** DuckDB's `COPY` stores no page checksums.

**Fix.** `PageChecksums` copies each file before its upload, and adds a checksum to each page header. Encoding the rows again would have used one core. The cost is one more pass over the compressed file, and the loss of DuckDB's Bloom filters. Existing files get checksums when they are compacted.

**Test.** `WrittenPageTest.detectsFlippedBitInFileOfOverwrite`.
