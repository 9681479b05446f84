# flink-second-key-by-hides-reordering

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** After a `keyBy` of a changing column, a second `keyBy` or a single subtask merges the changes of a key in any order, and the sink accepts them.
- **Cause:** The changes have one origin again, and a key selector is opaque.
- **Fix:** If the second `keyBy` directly precedes the sink in streaming mode, `OriginPartitioner` passes the sending subtask in each record's timestamp, and the sink's first operator checks the origins. Moving that operator before the exchange would change the generated ids in savepoints. Jobs with a union are exempt, because their streams may be independent.
- **Cost:** That operator holds a checkpoint's keys in its heap. A job that lets any of several subtasks' changes win needs `setAssumeOrderedChanges`.
- **Open:** An operator after the merge still hides it. A function that forwards its rows and one that keeps the highest version in its state have the same graph and the same input. Only the first is wrong, and it can emit rows that the second emits for another input, so no check that treats functions as opaque separates them. That argument does not cover a stateless filter or map, but the exchange before it belongs to the user's graph, whose timestamps the sink must not replace. Refusing two exchanges fails `ChangeOrderTest.refusesToRebalanceTheChangelogOfATable`, and comparing old images with earlier rows would refuse valid enrichments. The rescaling of a single vertex before a `keyBy`, or in a SQL job, also goes unnoticed.
- **Test:** `ChangeOrderTest.failsIfAFinalKeyByMergesTheSeparatedChangesOfAKey` and `upsertsChangesThatAKeyByOfAConstantColumnKeepsTogether`. `failsIfASecondKeyByMergesTheSeparatedChangesOfAKey` is the expected failure.
