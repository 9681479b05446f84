# foreachBatch on a pool thread dropped micro-batches

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After its checkpoint was deleted, a function that wrote from a thread pool took new micro-batches for duplicates. A stateful query failed at a
replay.

**Cause.** The query was found only by a thread-local property. Without it the write had no source id, which matches every commit of its batch id.

**Fix.** The query is found by the statement's session, then by its input, and only then by the property. A write with none of these is checked against the
[running micro-batches](spark-foreachbatch-collected-rows-dropped.md).

**Cost.** That last rule compares the driver's clock with the committer's.

**Test.** `ForeachBatchTest`.
