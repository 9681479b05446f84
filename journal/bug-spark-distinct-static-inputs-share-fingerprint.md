# Streams that joined different lists counted as one query

**Found by** a model tester.

**Symptom.** The second of two streams that joined different `createDataFrame` lists was refused, or fenced the first.

**Cause.** The fix that gave every query a fingerprint described each RDD by its node name alone.

**Fix.** An RDD that derives only from parallelized collections is described by a hash of its rows, and a JDBC input by its table or query. Other RDDs stay equal, because their rows change with their
stored input, and a missed rerun would duplicate rows.

**Cost.** The first micro-batch of a new checkpoint evaluates such an RDD two more times.

**Test.** `StreamWriterIdTest.identifiesParallelizedCollectionByItsRows` and `SourceDescriptionsTest`.
