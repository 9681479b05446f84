package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The consecutive batches that a stream has committed under one writer id. */
record SinkWriter(Table table, SinkCheckpoint start, Optional<CommittedBatch> lastBatch) {
  static SinkWriter loadWriter(Table table, SinkCheckpoint start) {
    return new SinkWriter(table, start, table.findLastBatch(start.writerId()));
  }

  /** Returns the writer of {@code start}, followed by the successors that the fences name. */
  static List<SinkWriter> loadChain(Table table, SinkCheckpoint start) {
    Map<String, SinkWriter> writersById = new LinkedHashMap<>();
    Optional<SinkCheckpoint> next = Optional.of(start);
    while (next.isPresent() && !writersById.containsKey(next.get().writerId())) {
      SinkWriter writer = loadWriter(table, next.get());
      writersById.put(writer.getId(), writer);
      next = writer.findFence().map(WriterFence::successor);
    }
    return List.copyOf(writersById.values());
  }

  String getId() {
    return start.writerId();
  }

  long getNextEpoch() {
    return lastBatch.map(commit -> commit.batch().batchNumber() + 1).orElse(start.firstEpoch());
  }

  /**
   * Like {@link #getNextEpoch}, but a promotion may also have lost the micro-batches that the query
   * of {@code batch} committed under earlier writer ids, and their fence.
   */
  long findNextEpochAfterPromotion(MicroBatch batch) {
    if (lastBatch.isPresent() || start.firstEpoch() == 0) {
      return getNextEpoch();
    }
    long nextEpoch =
        table.listWriterIds("").stream()
            .flatMap(writerId -> table.findLastBatch(writerId).stream())
            .filter(commit -> batch.namesQuery(commit.batch()))
            .mapToLong(
                commit ->
                    WriterFence.parseFence(commit)
                        .map(fence -> fence.successor().firstEpoch())
                        .orElse(commit.batch().batchNumber() + 1))
            .max()
            .orElse(0);
    return Math.min(nextEpoch, start.firstEpoch());
  }

  Optional<WriterFence> findFence() {
    return lastBatch.flatMap(WriterFence::parseFence);
  }

  /** Ends this writer, or fails if it has committed since it was loaded. */
  void commitFence(MicroBatch batch, String successorId) {
    if (!getId().equals(successorId)) {
      WriterFence.commitFence(table, BatchId.of(getId(), getNextEpoch()), batch, successorId);
    }
  }

  /** Returns empty if micro-batch {@code epoch} is in effect or was never committed. */
  OptionalLong findUndoingRestore(long epoch) {
    return table
        .findBatch(BatchId.of(getId(), epoch))
        .map(commit -> table.findUndoingRestore(commit.version()))
        .orElse(OptionalLong.empty());
  }
}
