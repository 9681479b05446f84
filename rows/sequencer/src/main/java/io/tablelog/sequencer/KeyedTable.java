package io.tablelog.sequencer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.core.file.RowCounts;
import io.tablelog.parquet.store.FileStores;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Upserts, deletes and reads the rows of a table by primary key. Thread-safe. Handles are cheap,
 * and need no closing. The batches of all clients of a table's servers go to one {@link Sequencer},
 * so they commit together instead of conflicting. Without servers, the handles of one {@link
 * Catalog} share one.
 *
 * <pre>{@code
 * ChangeBatch changes =
 *     ChangeBatch.builder(table.getDefinition())
 *         .addUpsert(Map.of("id", 1, "tag", "new"))
 *         .addDelete(Map.of("id", 2))
 *         .build();
 * KeyedTable.of(table).commitBatch(changes, BatchId.of("tagger", batchNumber));
 * }</pre>
 */
public final class KeyedTable {
  private static final String PROCESS_NAME = "changes-" + UUID.randomUUID();
  private static final AtomicLong GENERATED_BATCH_COUNT = new AtomicLong();

  private final Table table;
  private final Map<String, String> environment;

  private KeyedTable(Table table, Map<String, String> environment) {
    this.table = table;
    this.environment = environment;
  }

  public static KeyedTable of(Table table) {
    return of(table, System.getenv());
  }

  /**
   * Returns a handle that reads imported files with the {@code AWS_*} variables of {@code
   * environment}.
   */
  public static KeyedTable of(Table table, Map<String, String> environment) {
    return new KeyedTable(table, environment);
  }

  /**
   * Applies {@code changes} atomically and exactly once: if {@code batch} is committed already,
   * nothing changes and the result has the original version. Other batches may share that version.
   *
   * @throws IllegalArgumentException if the changes do not fit the table; nothing is committed
   * @throws io.tablelog.client.PredecessorException if the writer has committed a higher batch
   *     number, whose changes this batch could overwrite
   * @throws io.tablelog.client.CommitRefusedException if the commit did not happen
   * @throws io.tablelog.client.CommitOutcomeUnknownException if it may have happened: call again
   *     with the same {@code batch}
   */
  @CanIgnoreReturnValue
  public Committed commitBatch(ChangeBatch changes, BatchId batch) {
    return BatchGroups.awaitCommit(commitBatchAsync(changes, batch, null));
  }

  /**
   * Like the other form, but commits only directly after the writer's batch {@code previous}, so
   * that no batch is skipped.
   *
   * @throws io.tablelog.client.PredecessorException if the writer's last batch is another one
   */
  @CanIgnoreReturnValue
  public Committed commitBatch(ChangeBatch changes, BatchId batch, PreviousBatch previous) {
    return BatchGroups.awaitCommit(commitBatchAsync(changes, batch, previous));
  }

  /** Commits as {@link #commitBatch} does, but a rerun applies the changes a second time. */
  @CanIgnoreReturnValue
  public Committed commitWithoutBatchId(ChangeBatch changes) {
    return commitBatch(changes, generateBatchId());
  }

  /**
   * The non-blocking form of {@link #commitBatch}. The batches of one writer id apply in the order
   * of the calls.
   */
  public CompletableFuture<Committed> commitBatchAsync(
      ChangeBatch changes, BatchId batch, @Nullable PreviousBatch previous) {
    GroupedBatch member = GroupedBatch.of(batch, Sequencer.OPERATION);
    return ChangeBatchRouter.submitBatch(
            table,
            environment,
            changes,
            previous == null ? member : member.withPredecessor(previous))
        .exceptionallyCompose(BatchGroups::translateFailure)
        .thenCompose(result -> IgnoredChanges.completeCounts(table, batch, result))
        .thenApply(
            result ->
                IgnoredChanges.reportCommit(
                    table,
                    batch,
                    new Committed(result.version(), result.duplicate(), result.undone()),
                    result.rowCounts().orElse(RowCounts.ZERO)));
  }

  /**
   * Returns the rows of the head whose columns have the values of {@code key}, which may name any
   * scalar columns. Rows have the form that {@link ChangeBatchBuilder} describes.
   */
  public List<Map<String, @Nullable Object>> lookUpRows(Map<String, ?> key) {
    try (FileStores fileStores = new FileStores(environment)) {
      return KeyLookup.findRows(table, table.getSnapshot(), fileStores, key);
    }
  }

  static BatchId generateBatchId() {
    return BatchGroups.generateBatchId(PROCESS_NAME, GENERATED_BATCH_COUNT.getAndIncrement());
  }
}
