package io.tablelog.spark.write;

/**
 * The sink's file in a streaming query's checkpoint.
 *
 * @param firstEpoch the first micro-batch that the query commits under {@code writerId}
 */
record SinkCheckpoint(String writerId, long firstEpoch) {
  static final CheckpointFile<SinkCheckpoint> FILE =
      new CheckpointFile<>("tablelog-sink", SinkCheckpoint.class);
}
