package io.tablelog.kafka;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The last batch of one topic partition's writer, whose source id is an {@link OffsetRange} or a
 * {@link ResetMarker}.
 *
 * @param effectiveBatch the batch that has the offset; empty if the consumer group chooses it
 * @param mustStartAtZero whether the group may be past records that only a promoted table's source
 *     had
 */
record StoredPosition(
    String writerId,
    PreviousBatch lastBatch,
    Optional<CommittedBatch> effectiveBatch,
    boolean mustStartAtZero) {
  private static final String REMEDY =
      "Stop the connector, and set or reset its offsets through Connect's REST API";

  /** Reads the position, which need not be valid for resuming. */
  static StoredPosition readPosition(
      Table table, String writerId, Supplier<Optional<Long>> readGroupOffset) {
    Optional<CommittedBatch> last = table.findLastBatch(writerId);
    PreviousBatch lastBatch =
        last.map(commit -> PreviousBatch.of(commit.batch())).orElse(PreviousBatch.NONE);
    Optional<ResetMarker> marker = ResetMarker.parseSourceId(lastBatch.sourceId());
    if (last.isPresent() && marker.isEmpty()) {
      return new StoredPosition(writerId, lastBatch, last, false);
    }
    long lastVersion = last.map(CommittedBatch::version).orElse(0L);
    boolean precedesPromotion = lastVersion <= table.getIdentity().findPromotedVersion().orElse(-1);
    return new StoredPosition(
        writerId,
        lastBatch,
        marker
            .flatMap(ResetMarker::fallback)
            .filter(kept -> !precedesPromotion)
            .filter(kept -> readGroupOffset.get().equals(Optional.of(kept.groupOffset())))
            .flatMap(kept -> table.findBatch(BatchId.of(writerId, kept.batchNumber()))),
        precedesPromotion);
  }

  /** Returns the range of the effective batch, and fails unless the topic can resume after it. */
  Optional<OffsetRange> resumeRange(Table table, String topicId) {
    if (effectiveBatch.isEmpty()) {
      return Optional.empty();
    }
    BatchId batch = effectiveBatch.get().batch();
    OffsetRange range =
        OffsetRange.parseSourceId(batch.sourceId())
            .orElseThrow(
                () ->
                    createError(
                        "Another program has committed batch %s of writerId=%s"
                            .formatted(batch.batchNumber(), writerId)));
    checkTopicId(writerId, range.topicId(), topicId);
    OptionalLong restore = table.findUndoingRestore(effectiveBatch.get().version());
    boolean hasNoRows = range.isEmpty() && batch.batchNumber() == 0;
    if (restore.isPresent() && !hasNoRows) {
      throw createError(
          "The restore in version %s of table %s undid the last batch of writerId=%s"
              .formatted(restore.getAsLong(), table.getName(), writerId));
    }
    return Optional.of(range);
  }

  static void checkTopicId(String writerId, String expectedId, String actualId) {
    if (!expectedId.equals(actualId)) {
      throw createError(
          "The offsets of writerId=%s belong to topic id %s, but the topic now has id %s"
              .formatted(writerId, expectedId, actualId));
    }
  }

  /** Returns the failure of a task that cannot continue exactly at its position. */
  static ConnectException createError(String reason) {
    return new ConnectException(reason + ". " + REMEDY);
  }

  /** Returns the writer's batch that follows {@code previous}. */
  static BatchId createNextBatch(String writerId, PreviousBatch previous, String sourceId) {
    return BatchId.of(writerId, previous.batchNumber() + 1).withSourceId(sourceId);
  }

  static GroupedBatch createAppend(BatchId batch, PreviousBatch previous) {
    return GroupedBatch.of(batch, TableCommitter.APPEND_OPERATION).withPredecessor(previous);
  }
}
