package io.tablelog.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Tells the gaps that compaction may have left from those of transactions and filters. It reads a
 * topic's configuration only on demand, because that needs a further right.
 */
final class TopicCompaction {
  private final Brokers brokers;
  private final Map<String, Optional<Duration>> minLagsByTopic = new HashMap<>();

  TopicCompaction(Brokers brokers) {
    this.brokers = brokers;
  }

  /** Returns whether {@code record} may have replaced one of its key that the sink has not read. */
  boolean mayHaveRemovedPredecessor(PartitionBuffer buffer, SinkRecord record) {
    return buffer.followsGap(record)
        && minLagsByTopic
            .computeIfAbsent(record.originalTopic(), brokers::findMinCompactionLag)
            .filter(minLag -> !isYoungerThanLag(record, minLag))
            .isPresent();
  }

  /** Such a record replaces no other. Half of the lag is the margin for the brokers' clocks. */
  private static boolean isYoungerThanLag(SinkRecord record, Duration minLag) {
    return !minLag.isZero()
        && OriginalRecords.findTimestampMs(record)
            .filter(timestampMs -> System.currentTimeMillis() - timestampMs < minLag.toMillis() / 2)
            .isPresent();
  }
}
