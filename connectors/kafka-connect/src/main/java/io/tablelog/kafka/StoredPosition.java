package io.tablelog.kafka;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The last batch of one topic partition's writer. Its source id is {@code TOPIC_ID:FIRST-END},
 * where END is the next offset to read, or {@link #NO_OFFSET}.
 */
record StoredPosition(String writerId, PreviousBatch lastBatch) {
  /** Leaves the choice of the next offset to the consumer group. */
  static final String NO_OFFSET = "reset";

  private static final Pattern SOURCE_ID = Pattern.compile("(?<topic>.+):\\d+-(?<end>\\d+)");
  private static final String REMEDY =
      "Stop the connector, and set or reset its offsets through Connect's REST API";

  static StoredPosition of(BatchId batch) {
    return new StoredPosition(batch.writerId(), PreviousBatch.of(batch));
  }

  /** Reads the position, which need not be valid for resuming. */
  static StoredPosition readPosition(Table table, String writerId) {
    return describeBatch(writerId, table.findLastBatch(writerId));
  }

  /** Reads the position, and fails unless the topic with {@code topicId} can resume there. */
  static StoredPosition resumePosition(Table table, String writerId, String topicId) {
    Optional<CommittedBatch> last = table.findLastBatch(writerId);
    StoredPosition position = describeBatch(writerId, last);
    if (position.findNextOffset().isPresent()) {
      checkTopicId(writerId, position.parseSourceId().group("topic"), topicId);
      OptionalLong restore = table.findUndoingRestore(last.orElseThrow().version());
      if (restore.isPresent()) {
        throw new ConnectException(
            "The restore in version %s of table %s undid the last batch of writerId=%s. %s"
                .formatted(restore.getAsLong(), table.getName(), writerId, REMEDY));
      }
    }
    return position;
  }

  static void checkTopicId(String writerId, String expectedId, String actualId) {
    if (!expectedId.equals(actualId)) {
      throw new ConnectException(
          "The offsets of writerId=%s belong to topic id %s, but the topic now has id %s. %s"
              .formatted(writerId, expectedId, actualId, REMEDY));
    }
  }

  static ConnectException createRegressionError(String writerId, long offset, long expectedOffset) {
    return new ConnectException(
        "Kafka returned offset %s to writerId=%s, which expected at least %s, so the partition has lost records. %s"
            .formatted(offset, writerId, expectedOffset, REMEDY));
  }

  static ConnectException createPromotionError(String writerId, long offset) {
    return new ConnectException(
        "The table is a promoted replica with no batch of writerId=%s, so it may lack the records before offset %s. %s"
            .formatted(writerId, offset, REMEDY));
  }

  static String formatSourceId(String topicId, long firstOffset, long endOffset) {
    return topicId + ":" + firstOffset + "-" + endOffset;
  }

  OptionalLong findNextOffset() {
    return lastBatch.equals(PreviousBatch.NONE) || lastBatch.sourceId().equals(NO_OFFSET)
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(parseSourceId().group("end")));
  }

  BatchId createNextBatch(String sourceId) {
    return BatchId.of(writerId, lastBatch.batchNumber() + 1).withSourceId(sourceId);
  }

  private Matcher parseSourceId() {
    Matcher matcher = SOURCE_ID.matcher(lastBatch.sourceId());
    if (!matcher.matches()) {
      throw new ConnectException(
          "Another program has committed batch %s of writerId=%s. %s"
              .formatted(lastBatch.batchNumber(), writerId, REMEDY));
    }
    return matcher;
  }

  private static StoredPosition describeBatch(String writerId, Optional<CommittedBatch> last) {
    return last.map(commit -> of(commit.batch()))
        .orElse(new StoredPosition(writerId, PreviousBatch.NONE));
  }
}
