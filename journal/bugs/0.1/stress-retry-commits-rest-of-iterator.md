# A retry committed the rest of a partly read cursor

Model-made directed tests of 9b1592aa found it.

**Symptom.** A job failed at row 900 of 1,000. Its retry committed the last 100 rows under the batch id.

**Cause.** `RepeatableRows` detected only an iterator without any remaining row.

**Fix.** Each pass over an `Iterable` that is not a `Collection` hashes its rows. Until they are committed, a later pass must use another iterator and start with the same rows. The identity alone would miss a new wrapper around one cursor. The cost is a hash per row, and an `Iterable` that generates other rows each time cannot restart. A wrapped cursor whose remaining rows repeat the consumed ones exactly cannot be told from a repeatable one.

**Test.** `IncompleteInputTest.refusesRetryOnPartlyReadCursor`.
