# flink-second-key-by-hides-reordering

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After a `keyBy` of a changing column, a second `keyBy` or a single subtask merges the changes of a key in any order, and the sink accepts them.
- **Cause:** The changes have one origin again, and a key selector is opaque.
- **Fix:** If the second `keyBy` directly precedes the sink in streaming mode, `OriginPartitioner` passes the sending subtask in each record's timestamp, and the sink's first operator checks the origins. Moving that operator before the exchange would change the generated ids in savepoints. Jobs with a union are exempt, because their streams may be independent.
- **Cost:** That operator holds a checkpoint's keys in its heap. A job that lets any of several subtasks' changes win needs `setAssumeOrderedChanges`.
- **Second fix:** [A declaration](../../decisions/connector-declarations.md#flink) is required after any exchange of a DataStream job, and `OriginPartitioner` is deleted. A SQL job still assumes that no single vertex is rescaled before a hash exchange.
- **Test:** `ChangeOrderTest.failsIfAnOperatorHidesTheMergeOfSeparatedChanges` and `failsIfASqlSinkGetsChangesThatADataStreamHasSeparatedAndMerged`.
