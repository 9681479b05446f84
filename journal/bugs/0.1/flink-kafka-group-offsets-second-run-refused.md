# flink-kafka-group-offsets-second-run-refused

- **Found by:** A model tester.
- **Symptom:** A job with checkpoints, `committedOffsets(EARLIEST)` and `setUnbounded(latest())` ran twice without state. Before 5268153c both runs were accepted. Now the second is refused, and writes nothing.
- **Cause:** That job was exempt only because its stopping offsets were taken for its starting offsets. It is now compared by its topics, like every other job from a group's offsets.
- **Fix:** None. The refusal is a cost of `flink-kafka-stopping-offsets-double-rows`. The group's offsets and the table are not committed atomically, and the sink sees no offsets,
  so it cannot tell this run from one that repeats records. Give each run a new `writer-id`, or restore the state.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`.
