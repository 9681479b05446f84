package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write in foreachBatch is a retry. The table's own rule is insufficient, because
 * it takes a missing source id, of the write or of the original commit, for a match.
 */
final class ForeachBatchRetries {
  private static final CheckpointFile<SourceIdStart> FILE =
      new CheckpointFile<>("tablelog-foreach-batch", SourceIdStart.class);
  private static final Cache<StreamExecution, @Nullable SourceIdStart> STARTS =
      Caffeine.newBuilder().weakKeys().build();

  private ForeachBatchRetries() {}

  /**
   * From {@code firstEpoch} on, every attempt of a micro-batch has given its writes a source id.
   * The first release gave them none.
   */
  record SourceIdStart(long firstEpoch) {}

  /**
   * Returns the original commit if {@code batch} is a retry. Outside foreachBatch, this is {@link
   * Table#findDuplicate}.
   */
  static Optional<Committed> findDuplicate(Table table, BatchId batch, String operation) {
    Optional<StreamExecution> query = StreamingQueries.findCurrentQuery();
    if (query.isEmpty() && (batch.sourceId().isEmpty() || CollectedRows.hasRowHash(batch))) {
      checkRunningMicroBatches(table, batch);
      checkCollectedRows(table, batch);
      return table.findDuplicate(batch.withSourceId(""), operation);
    }
    Optional<MicroBatch> origin =
        query
            .filter(StreamingQueries::usesForeachBatch)
            .map(MicroBatch::of)
            .filter(running -> running.getSourceId().equals(batch.sourceId()));
    if (origin.isEmpty()) {
      return table.findDuplicate(batch, operation);
    }
    boolean requiresSourceId = recordSourceIdStart(query.orElseThrow(), origin.get());
    Optional<CommittedBatch> original = table.findBatch(batch);
    if (requiresSourceId && original.isPresent() && original.get().batch().sourceId().isEmpty()) {
      throw origin.get().createReuseError(table, original.get());
    }
    return original.map(commit -> origin.get().confirmDuplicate(table, commit, operation));
  }

  /** Throws if {@code batch} has a commit that a running micro-batch must not take for its own. */
  static void checkRetry(Table table, Optional<BatchId> batch, String operation) {
    if (batch.isPresent() && StreamingQueries.listForeachBatchQueries().findAny().isPresent()) {
      var unused = callInterruptibly(() -> findDuplicate(table, batch.get(), operation));
    }
  }

  /** Returns whether all attempts of {@code batch} have used its source id. */
  private static boolean recordSourceIdStart(StreamExecution query, MicroBatch batch) {
    SourceIdStart start = STARTS.get(query, unused -> loadSourceIdStart(query, batch));
    return start != null && start.firstEpoch() <= batch.epoch();
  }

  private static @Nullable SourceIdStart loadSourceIdStart(
      StreamExecution query, MicroBatch batch) {
    SourceIdStart start = FILE.readContent(query).orElse(null);
    if (start == null && !batch.replayed()) {
      start = new SourceIdStart(batch.epoch());
      FILE.writeContent(query, start, /* overwrites= */ false);
    }
    return start;
  }

  /**
   * Checks a write that has neither the thread, the session nor the rows of a micro-batch. If its
   * batch number is the epoch of running micro-batches, one of them must have made the original.
   */
  private static void checkRunningMicroBatches(Table table, BatchId batch) {
    List<MicroBatch> candidates =
        StreamingQueries.listForeachBatchQueries()
            .map(MicroBatch::of)
            .filter(running -> running.epoch() == batch.batchNumber())
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    Optional<CommittedBatch> original = table.findBatch(batch);
    if (original.isPresent()
        && candidates.stream().noneMatch(running -> running.madeCommit(table, original.get()))) {
      throw candidates.get(0).createReuseError(table, original.get());
    }
  }

  /** Other rows than the original's are a retry only if a running micro-batch can have made it. */
  private static void checkCollectedRows(Table table, BatchId batch) {
    if (!CollectedRows.hasRowHash(batch)) {
      return;
    }
    table
        .findBatch(batch)
        .filter(original -> CollectedRows.hasRowHash(original.batch()))
        .ifPresent(
            original ->
                checkState(
                    original.batch().sourceId().equals(batch.sourceId())
                        || StreamingQueries.listForeachBatchQueries()
                            .map(MicroBatch::of)
                            .anyMatch(running -> running.madeCommit(table, original)),
                    "Batch %s of writerId=%s was committed as version %s of table %s with other rows; nothing was committed. If foreachBatch makes this write, its checkpoint is new or was rolled back: use the checkpoint that wrote that version, or a new writer id. If this is the rerun of another job, set source-id to the empty string",
                    batch.batchNumber(),
                    batch.writerId(),
                    original.version(),
                    table.getName()));
  }
}
