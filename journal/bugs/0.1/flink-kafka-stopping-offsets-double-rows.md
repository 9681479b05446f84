# flink-kafka-stopping-offsets-double-rows

- **Found by:** A model developer, with a Kafka 4.1.1 broker.
- **Symptom:** A job from the earliest offsets with `setUnbounded(OffsetsInitializer.latest())` wrote its 100 rows again in a start without state. A bounded job from the latest offsets was refused,
  although it reads only new records.
- **Cause:** Any `LatestOffsetsInitializer` in an unbounded source counted as its starting offsets, and any in a bounded one as its stopping offsets.
- **Fix:** The sink reads the source's field `startingOffsetsInitializer`. A connector without that field is compared by its topics.
- **Cost:** A recurring job from a group's offsets with `setUnbounded(latest())` needs a new `writer-id` for each run (`flink-kafka-group-offsets-second-run-refused`).
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `RerunTest.requiresAWriterIdForEveryFurtherStartWithoutState`. At the time, both cases also ran against the broker, with Flink 2.3.0 and connector 5.0.0, and with 1.20.3 and 3.4.0.

## Other results with the broker

A start without state was refused for topics, patterns, partition sets, group offsets and timestamps. Three kills with restores and six new partitions left each record once. Two faults are in the Kafka source:

- With a discovery interval of 2 ms, and once with 500 ms, connector 5.0.0 read a partition several times. A job with only Flink's `print` sink got 21,728 rows from 5,010 records.
- After a restore, the source applied its stored offsets to a topic that had been deleted and created again, and skipped 100 records. The sink never sees offsets.
