# A move from Tablelog's sink to Iceberg's doubled a micro-batch

Model-made tests of 0b923a3e found it.

**Symptom.** The unrecorded last micro-batch was written again.

**Cause.** The server looked only under the writer id `spark-QUERY_ID`.

**Fix.** Unless Iceberg's sink wrote the previous epoch, the server also finds the writers whose last source id names the query. That costs two lookups for each writer id of the table, at a stream's first epoch. A driver of the former sink that is still running is not fenced.

**Test.** `IcebergAppendRetryTest.continuesAStreamOfTablelogsSink`.
