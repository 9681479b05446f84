package io.tablelog.kafka;

import io.tablelog.client.BatchId;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The records of one topic partition that follow its stored position. While that position is
 * unknown it discards records, because the consumer seeks once the position has been read.
 */
final class PartitionBuffer {
  private final String writerId;
  private final List<SinkRecord> records = new ArrayList<>();
  private @Nullable StoredPosition position;
  private @Nullable String topicId;

  /** Where the consumer group started, which applies while the table stores no offset. */
  private OptionalLong firstOffset = OptionalLong.empty();

  /** The consumer group may be past records that only a promoted table's source had. */
  private boolean mustStartAtZero;

  private long minimumNextOffset;
  private long byteCount;

  /** A decoded row has a slot for each column, however few of them its record names. */
  private long emptyRowByteCount;

  PartitionBuffer(String writerId) {
    this.writerId = writerId;
  }

  boolean hasPosition() {
    return position != null;
  }

  /** Reads the position, and returns the offset to which the consumer must seek, if any. */
  OptionalLong loadPosition(Table table, String currentTopicId) {
    checkTopicId(currentTopicId);
    StoredPosition stored = StoredPosition.resumePosition(table, writerId, currentTopicId);
    mustStartAtZero =
        stored.lastBatch().equals(PreviousBatch.NONE) && table.getIdentity().isPromoted();
    position = stored;
    emptyRowByteCount = (long) Long.BYTES * table.getDefinition().getSchema().getFields().size();
    OptionalLong storedOffset = position.findNextOffset();
    OptionalLong nextOffset = storedOffset.isPresent() ? storedOffset : firstOffset;
    minimumNextOffset = nextOffset.orElse(0);
    return nextOffset;
  }

  /** Fails if the topic has been replaced since the first call. */
  void checkTopicId(String currentTopicId) {
    topicId = Objects.requireNonNullElse(topicId, currentTopicId);
    StoredPosition.checkTopicId(writerId, topicId, currentTopicId);
  }

  void addRecord(SinkRecord record) {
    long offset = record.originalKafkaOffset();
    firstOffset = OptionalLong.of(firstOffset.orElse(offset));
    if (position == null) {
      return;
    }
    if (mustStartAtZero && firstOffset.getAsLong() > 0) {
      throw StoredPosition.createPromotionError(writerId, firstOffset.getAsLong());
    }
    if (offset < minimumNextOffset) {
      throw StoredPosition.createRegressionError(writerId, offset, minimumNextOffset);
    }
    minimumNextOffset = offset + 1;
    records.add(record);
    byteCount += emptyRowByteCount;
    byteCount += ConnectValues.estimateByteCount(record.key());
    byteCount += ConnectValues.estimateByteCount(record.value());
  }

  List<SinkRecord> getRecords() {
    return records;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the offset after the committed records, if it is known. */
  OptionalLong findCommittedOffset() {
    return position == null ? OptionalLong.empty() : position.findNextOffset();
  }

  /** Returns the id of the batch that holds {@link #getRecords}. */
  BatchId getBatch() {
    return Objects.requireNonNull(position)
        .createNextBatch(
            StoredPosition.formatSourceId(
                Objects.requireNonNull(topicId),
                records.get(0).originalKafkaOffset(),
                minimumNextOffset));
  }

  PreviousBatch getPreviousBatch() {
    return Objects.requireNonNull(position).lastBatch();
  }

  void recordCommit() {
    StoredPosition committed = StoredPosition.of(getBatch());
    discardPosition();
    position = committed;
  }

  /** Drops the records too, so that they are read again unless the table has them. */
  void discardPosition() {
    position = null;
    records.clear();
    byteCount = 0;
  }
}
