# Import adopted the lineage columns of a copied data file

Model-made directed tests of 9b1592aa found it.

**Symptom.** `import --create` of a compacted Tablelog file gave a table that could not be updated or compacted.

**Cause.** Import recognized a Tablelog table only by its log, and accepted reserved field ids.

**Fix.** Import refuses reserved ids, and files whose footer names Tablelog, because their deleted rows are unknown. The files that DuckDB writes for a job get a footer key for this; those of earlier releases lack it.

**Test.** `ImportTest.refusesCopyOfTablelogFile` and `refusesReservedFieldId`.
