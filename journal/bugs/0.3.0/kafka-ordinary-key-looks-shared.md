# An ordinary key looks shared after a repetition

- **Found by:** Model-made tests of af427c75 and cb78466b, with PostgreSQL and Debezium.
- **Symptom:** After a crash of Debezium or a reset of the offsets, an update of a key fails the task. Nothing is lost.
- **Cause:** An insert that finds its own row has the same records as a second row of a deferrable key.
- **Failed attempt:** [Taking it for a repetition](../0.2.1/conn4-kafka-flattened-key-update-replay-fails-task.md) lost rows of a deferrable key. The refusal therefore names `tablelog.source.deferrable-key=false`.
- **Fix:** [A declaration](../../decisions/connector-declarations.md) replaces the comparisons, so every event applies by key.
- **Test:** `KeyUpdateTest.matchesASourceWhoseKeyIsDeclaredNotDeferrable`.
