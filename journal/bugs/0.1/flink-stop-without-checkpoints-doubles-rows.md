# flink-stop-without-checkpoints-doubles-rows

- **Found by:** A model tester who tried to break the first version of a related fix.
- **Symptom:** A job without periodic checkpoints and with an asynchronous lookup wrote 100 rows twice after a stop with a savepoint.
- **Cause:** The first fix of `flink-savepoint-without-checkpoints-doubles-rows` trusted a barrier once the sources had stopped. Asynchronous
  operators and timers emit rows after it, and those overtake the barriers of slower subtasks.
- **Fix:** Without periodic checkpoints, only the end of the input cuts a batch. A stop that does not drain fails at once, and commits nothing. The
  sink cannot see whether a row overtook a barrier in an upstream operator, so it cannot accept the exact cases.
- **Cost:** Such a job needs a checkpoint interval to be stopped and resumed.
- **Test:** `SavepointTest.stopsAJobWithoutCheckpointsOnlyByDrainingIt`.
