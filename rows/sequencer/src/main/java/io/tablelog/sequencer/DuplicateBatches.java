package io.tablelog.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers reruns before their rows are written. The log finds those that this misses, but refuses
 * their whole group. Thread-safe.
 */
final class DuplicateBatches {
  private static final int MAX_WRITER_COUNT = 16_384;

  private final Table table;

  /** By writer id, the last batch that this sequencer has committed. */
  private final Cache<String, Long> lastBatchNumbers =
      CacheBuilder.newBuilder().maximumSize(MAX_WRITER_COUNT).build();

  DuplicateBatches(Table table) {
    this.table = table;
  }

  void recordCommit(WaitingBatch batch) {
    BatchId id = batch.member().getBatch();
    if (!id.isGenerated()) {
      lastBatchNumbers.put(id.writerId(), id.batchNumber());
    }
  }

  /** Sends no request for a batch that continues a stream of this sequencer. */
  CompletableFuture<Void> completeLikelyDuplicates(List<WaitingBatch> batches) {
    return CompletableFuture.allOf(
        batches.stream()
            .filter(batch -> !continuesStream(batch.member().getBatch()))
            .map(this::completeIfDuplicate)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A failed lookup fails {@code batch}, but not the future. */
  CompletableFuture<Void> completeIfDuplicate(WaitingBatch batch) {
    if (batch.outcome().isDone() || batch.member().getBatch().isGenerated()) {
      return completedFuture(null);
    }
    return BatchGroups.findKnownDuplicate(table, batch.member())
        .thenAccept(original -> original.ifPresent(batch::completeAsDuplicate))
        .exceptionally(
            failure -> {
              batch.outcome().completeExceptionally(Futures.unwrapFailure(failure));
              return null;
            });
  }

  private boolean continuesStream(BatchId id) {
    Long lastNumber = lastBatchNumbers.getIfPresent(id.writerId());
    return lastNumber != null && id.batchNumber() > lastNumber;
  }
}
