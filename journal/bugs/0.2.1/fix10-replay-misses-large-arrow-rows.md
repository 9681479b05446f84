# A replay missed changes of large Arrow tables and of variants

**Found by** model-made tests of 2e22e890.

**Symptom.** Both writes of a `foreachBatch` function joined `createDataFrame` of a 55 MB Arrow table. After a failure between them and a change of that table, the replay lost a row.

**Cause.** Spark parallelizes the batches of such a table, and `RowHashes` gave all bytes that are no pickle one hash. `VARIANT` values and calendar intervals had one hash too.

**Fix.** Such bytes are hashed as they are, and those values as text.

**Cost.** A replay is refused if equal Arrow rows have another order or batch size.

**Test.** `RowHashesTest.hashesBytesThatAreNoPickle`, which replaces a test that required the constant, and `hashesAVariant`.
