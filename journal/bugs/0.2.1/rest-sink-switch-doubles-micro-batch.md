# A move from Iceberg's sink to Tablelog's doubled a micro-batch

Model-made tests of 0b923a3e found it.

**Symptom.** With a `writer-id`, the unrecorded last micro-batch was written again. Without one, the stream failed with an operation mismatch.

**Cause.** The sink recognized only commits with a source id and the operation `streaming append`.

**Fix.** A commit without a source id under the query's own writer id counts like one of an adopted table, so existing commits are recognized too.

**Test.** `StreamWriterIdTest.skipsTheMicroBatchThatIcebergsSinkCommitted`.
