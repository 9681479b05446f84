package io.tablelog.sequencer;

import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.Wire;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends a small append to the sequencer of its table's servers, which writes it to the same files
 * as other writers' appends. Internal to Tablelog's modules.
 */
public final class SmallAppends {
  public static final String OPERATION = "append";
  public static final int MAX_ROW_COUNT = 20_000;

  /** The limit on {@link RowBatch#getByteCount}. */
  public static final int MAX_BYTE_COUNT = 1 << 20;

  private SmallAppends() {}

  /** Returns false if {@link #tryCommit} would return empty for any rows. It does no I/O. */
  public static boolean mayCombine(Table table, TableDefinition definition) {
    return TableProperties.combinesAppends(definition)
        && SequencerClient.mayAcceptBatch(table, BatchRequest.Kind.APPEND);
  }

  /**
   * Commits {@code rows}, which have the columns of {@code definition}, exactly once and only while
   * the table has that definition. It throws the exceptions of any commit.
   *
   * @return empty if this call has not committed the batch and never will, so that the caller must
   *     write files. In a result, only the number of added rows is the batch's own.
   */
  public static Optional<JobResult> tryCommit(
      Table table, TableDefinition definition, RowBatch rows, @Nullable BatchId batch) {
    if (rows.getRowCount() == 0
        || rows.getRowCount() > MAX_ROW_COUNT
        || rows.getByteCount() > MAX_BYTE_COUNT
        || !mayCombine(table, definition)) {
      return Optional.empty();
    }
    byte[] content = new AppendedRows(definition, rows).toBytes();
    if (content.length > Wire.MAX_INLINE_BATCH_BYTE_COUNT) {
      return Optional.empty();
    }
    GroupedBatch member =
        GroupedBatch.of(batch == null ? KeyedTable.generateBatchId() : batch, OPERATION);
    return BatchGroups.awaitCommit(
            SequencerClient.submitAppend(table, member, content, rows.getByteCount()))
        .map(
            result ->
                result.toBuilder()
                    .setAdded(
                        result.getAdded().toBuilder()
                            .setRowCount(result.getDuplicate() ? 0 : rows.getRowCount()))
                    .build())
        .map(BatchResults::decodeResult)
        .map(result -> result.withRowCounts(RowCounts.ofInserts(rows.getRowCount())));
  }
}
