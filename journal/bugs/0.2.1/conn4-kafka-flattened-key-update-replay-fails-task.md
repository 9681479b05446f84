# conn4-kafka-flattened-key-update-replay-fails-task

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** In `upsert` mode, an update of an ordinary key failed the task if Debezium had just repeated the previous one. A regression.
- **Cause:** The repeated create found its own row, which counted as displaced.
- **Fix:** The refusal names the declaration `tablelog.source.deferrable-key=false`, with which no row counts as displaced.
- **Failed attempt:** Taking an equal displaced row for a repetition. A shift of equal rows under a deferrable key has the same records, and then lost a row without an error.
- **Cost:** Without the declaration, the task still fails in this case, and loses nothing.
- **Test:** `KeyUpdateTest.movesARowAgainAfterRepeatedEventsInUpsertMode` and `refusesTheTombstoneOfAnEqualDisplacedRowInUpsertMode`.
