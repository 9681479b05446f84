package io.tablelog.flink.sink.write;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.PartitionSplitter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.flink.util.MathUtils;

/**
 * Assigns the rows of one subtask to writers. A partition goes to the writer that its hash selects,
 * so that it gets one file for each checkpoint. A hot partition, which would overload that writer,
 * stays with this subtask's own. See journal/decisions/flink-throughput.md.
 */
public final class PartitionRouter {
  /** A partition is hot if it has more than one eighth of a writer's fair share of a batch. */
  private static final int HOT_SHARE_DIVISOR = 8;

  /** Fewer rows of a partition in one batch say little about its rate. */
  private static final int MIN_HOT_ROW_COUNT = 32;

  private final PartitionSplitter splitter;
  private final RowBatch selection;
  private final int ownIndex;
  private final int writerCount;
  private final ObjIntConsumer<byte[]> output;
  private final BatchCodec codec = new BatchCodec();

  /** Whether the rows since the last checkpoint have filled a batch. Until then none is hot. */
  private boolean isBusy;

  /**
   * {@code output} receives rows in the format of {@link BatchCodec}, with their writer's index.
   */
  public PartitionRouter(
      TableDefinition definition, int ownIndex, int writerCount, ObjIntConsumer<byte[]> output) {
    this.splitter = new PartitionSplitter(definition);
    this.selection = new RowBatch(definition.getSchema().getFields());
    this.ownIndex = ownIndex;
    this.writerCount = writerCount;
    this.output = output;
  }

  /** Emits and removes the rows of {@code batch}, which is full unless it ends a checkpoint. */
  public void routeRows(RowBatch batch, boolean endsCheckpoint) {
    isBusy |= !endsCheckpoint;
    if (batch.getRowCount() > 0) {
      selectRowsByWriter(batch)
          .forEach(
              (writerIndex, rowIndexes) ->
                  emitRows(batch, rowIndexes.build().toArray(), writerIndex));
      batch.clearRows();
    }
    isBusy &= !endsCheckpoint;
  }

  private Map<Integer, ImmutableIntArray.Builder> selectRowsByWriter(RowBatch batch) {
    Map<Integer, ImmutableIntArray.Builder> rowsByWriter = new HashMap<>();
    splitter.splitBatch(
        batch,
        (partition, source, indexes, start, end) -> {
          int writerIndex = chooseWriter(partition, end - start, batch.getRowCount());
          var selected =
              rowsByWriter.computeIfAbsent(
                  writerIndex, unused -> ImmutableIntArray.builder(end - start));
          for (int index = start; index < end; index++) {
            selected.add(indexes == null ? index : indexes[index]);
          }
        });
    return rowsByWriter;
  }

  private int chooseWriter(Partition partition, int rowCount, int batchRowCount) {
    int maxColdRowCount =
        Math.max(
            Math.min(MIN_HOT_ROW_COUNT, batchRowCount / HOT_SHARE_DIVISOR),
            batchRowCount / writerCount / HOT_SHARE_DIVISOR);
    return isBusy && rowCount > maxColdRowCount
        ? ownIndex
        : MathUtils.murmurHash(partition.hashCode()) % writerCount;
  }

  private void emitRows(RowBatch batch, int[] rowIndexes, int writerIndex) {
    RowBatch rows = batch;
    if (rowIndexes.length < batch.getRowCount()) {
      rows = selection;
      rows.clearRows();
      rows.appendSelection(batch, rowIndexes, 0, rowIndexes.length);
    }
    ByteBuffer encoded = codec.encodeRows(rows);
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    output.accept(bytes, writerIndex);
  }
}
