# Streams that joined different lists counted as one query

**Found by** a model tester.

**Symptom.** The second of two streams that joined different `createDataFrame` lists was refused, or fenced the first.

**Cause.** The fix that gave every query a fingerprint described each RDD by its node name alone.

**Fix.** The refusal is now the rule, and names `writer-id`: [no static input is compared](spark-fingerprint-variants-double-rows.md). No right result can be known without an id. Another
list, JDBC host or set of files may be the input of a second query, or the same query's input on a later day, and then its rows would double. The first fix described
lists by their rows, JDBC inputs by their tables and RDDs by their paths. It took a changed list for another query, and is deleted.

**Cost.** The second of two such streams needs a `writer-id`.

**Test.** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.keepsTheWriterIdOfASecondQueryInItsCheckpoint`.
