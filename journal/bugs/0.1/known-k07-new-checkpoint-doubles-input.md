# A UDF, a subquery or a new name hid the rerun of a stream

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** Such a stream wrote its input again from a new checkpoint.

**Cause.** The fingerprint included the name, and a query that could not be identified exactly had none.

**Fix.** The name is omitted, user code is hashed by its name and arguments, and a subquery by its plan. An unknown source is assumed to repeat its input,
unless it starts at `latest`. Substituting placeholders in the expression tree failed, because Spark casts the child of an aggregate.
Spark orders commutative operands by hash codes, which differ between runs for such expressions, so their descriptions are sorted.

**Cost.** Two new queries that differ only in their names or inside user code are refused until each has a `writer-id`.

**Test.** `StreamWriterIdTest` and `StreamRestartTest`.
