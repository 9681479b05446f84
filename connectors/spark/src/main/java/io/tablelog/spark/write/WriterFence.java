package io.tablelog.spark.write;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty commit that takes the next batch number of a writer id that a stream stops using. A
 * paused driver or an older copy of the checkpoint needs that number, so the table refuses it. The
 * commit's source id names the next writer id, so all drivers agree on it.
 *
 * @param microBatchId the source id of the micro-batch that committed the fence
 */
record WriterFence(CommittedBatch commit, String microBatchId, SinkCheckpoint successor) {
  private static final Pattern SOURCE_ID =
      Pattern.compile("(.+?)/fence/(\\d{1,18})/(.+)", Pattern.DOTALL);

  /** Returns empty for any other commit than a fence. */
  static Optional<WriterFence> parseFence(CommittedBatch commit) {
    return Optional.of(SOURCE_ID.matcher(commit.batch().sourceId()))
        .filter(Matcher::matches)
        .map(
            parts ->
                new WriterFence(
                    commit,
                    parts.group(1),
                    new SinkCheckpoint(parts.group(3), Long.parseLong(parts.group(2)))));
  }

  /**
   * Takes {@code fencedBatch}, because {@code batch} is written under {@code successorId}.
   *
   * @throws IllegalStateException if another driver has committed {@code fencedBatch}
   */
  static void commitFence(Table table, BatchId fencedBatch, MicroBatch batch, String successorId) {
    String sourceId = "%s/fence/%s/%s".formatted(batch.getSourceId(), batch.epoch(), successorId);
    try (Append append = table.beginAppend()) {
      append.setOperation("streaming fence");
      append.commitBatch(fencedBatch.withSourceId(sourceId));
    } catch (BatchReusedException e) {
      throw new IllegalStateException(
          "Another driver has committed batch %s of writerId=%s to table %s; stop that driver and restart the query"
              .formatted(fencedBatch.batchNumber(), fencedBatch.writerId(), table.getName()),
          e);
    }
  }

  /**
   * Returns whether {@code batch} is beyond the fenced batch number, which its query can only have
   * passed under the successor's id.
   */
  boolean precedesMicroBatch(MicroBatch batch) {
    return !batch.namesOtherQuery(commit.batch()) && commit.batch().batchNumber() < batch.epoch();
  }
}
