# Streams that joined different lists counted as one query

**Found by** a model tester.

**Symptom.** The second of two streams that joined different `createDataFrame` lists was refused, or fenced the first.

**Cause.** The fix that gave every query a fingerprint described each RDD by its node name alone.

**Fix.** An RDD that derives only from parallelized collections is described by a hash of its rows, and a JDBC input by its database and its table or query.
An RDD of Hadoop files is described by its input paths. Two inputs cannot be told apart, and so need a `writer-id`: JDBC URLs that differ only in the host, which may be a
shard or a failover, and RDDs of a DataFrame, which keep only its current files. Guessing that they differ would let a rerun duplicate rows.

**Cost.** The first micro-batch of a new checkpoint evaluates such an RDD two more times.

**Test.** `StreamWriterIdTest.identifiesParallelizedCollectionByItsRows`, `identifiesRddOfFilesByItsPaths` and `SourceDescriptionsTest`.
