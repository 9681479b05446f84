package io.tablelog.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Tells the gaps that compaction may have left from those of transactions and filters. Reading a
 * topic's configuration needs a further right, which it requires only if a record may be affected.
 */
final class TopicCompaction {
  private static final Duration DEFAULT_DELETE_RETENTION = Duration.ofDays(1);

  private final Brokers brokers;
  private final Map<String, Optional<Brokers.CompactionPolicy>> policiesByTopic = new HashMap<>();

  TopicCompaction(Brokers brokers) {
    this.brokers = brokers;
  }

  /** Returns whether {@code record} may have replaced one of its key that the sink has not read. */
  boolean mayHaveRemovedPredecessor(PartitionBuffer buffer, SinkRecord record) {
    return buffer.followsGap(record)
        && findPolicy(record.originalTopic())
            .filter(policy -> !isYoungerThanLag(record, policy.minLag()))
            .isPresent();
  }

  /** Fails if the gap at {@code gapOffset} is old enough to have had a tombstone that expired. */
  void checkTombstones(TopicPartition partition, PartitionBuffer buffer, long gapOffset) {
    Duration age =
        Duration.ofMillis(System.currentTimeMillis() - buffer.computeReadTimeMs(gapOffset));
    Optional<Brokers.CompactionPolicy> policy;
    try {
      policy = findPolicy(partition.topic());
    } catch (ConnectException denied) {
      if (age.compareTo(DEFAULT_DELETE_RETENTION) < 0) {
        return;
      }
      throw denied;
    }
    if (policy.filter(found -> age.compareTo(found.deleteRetention()) >= 0).isPresent()) {
      throw new ConnectException(
          "The compacted partition %s has a gap at offset %s, which may be older than its delete.retention.ms, so the table may keep rows whose tombstones have expired. Compare the table with the source. To continue, stop the connector, PATCH /connectors/NAME/offsets with the offset %s, and resume it"
              .formatted(partition, gapOffset, buffer.getStoredRange().endOffset()));
    }
  }

  private Optional<Brokers.CompactionPolicy> findPolicy(String topic) {
    return policiesByTopic.computeIfAbsent(topic, brokers::findCompactionPolicy);
  }

  /** Such a record replaces no other. Half of the lag is the margin for the brokers' clocks. */
  private static boolean isYoungerThanLag(SinkRecord record, Duration minLag) {
    return !minLag.isZero()
        && OriginalRecords.findTimestampMs(record)
            .filter(timestampMs -> System.currentTimeMillis() - timestampMs < minLag.toMillis() / 2)
            .isPresent();
  }
}
