package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.PartitionSplitter;
import io.tablelog.parquet.write.TableWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Writes the updated or the inserted rows of one task, and records where each one goes. */
final class RowOutput implements AutoCloseable {
  /** Stands for the id of a row that has none yet. */
  static final long NO_ROW_ID = -1;

  private static final int MAX_BATCH_BYTE_COUNT = 4 << 20;
  private static final int SIZE_CHECK_ROW_COUNT = 16;

  private final TableWriter writer;
  private final PartitionSplitter splitter;
  private final RowBatch batch;
  private final int columnCount;
  private final int[] batchOrigins = new int[RowBatch.TARGET_ROW_COUNT];

  /** Each partition's rows, in the order of its files. */
  private final Map<Partition, Deque<RowRun>> runs = new HashMap<>();

  private List<OutputSegment> segments = new ArrayList<>();

  /** Consecutive rows of one partition, and the list that receives their segments. */
  private record RowRun(RoaringBitmap origins, List<OutputSegment> segments) {}

  RowOutput(StatementPlan plan, boolean keepsRowIds) {
    writer = plan.createWriter(keepsRowIds);
    splitter = new PartitionSplitter(plan.definition());
    batch = new RowBatch(writer.getColumns());
    columnCount = plan.definition().getSchema().getFields().size();
  }

  /** Starts a sequence of ascending origins. {@link #finishFiles} adds it to {@code target}. */
  void startOrigins(List<OutputSegment> target) {
    flushBatch();
    segments = target;
  }

  /** Returns the batch to which the engine appends the next row's values. */
  RowBatch getBatch() {
    return batch;
  }

  void finishRow(int origin, long rowId) {
    if (batch.getFields().size() > columnCount) {
      LongVector rowIds = (LongVector) batch.getColumn(columnCount);
      if (rowId == NO_ROW_ID) {
        rowIds.appendNull();
      } else {
        rowIds.appendLong(rowId);
      }
      // The row inherits the version of the commit.
      batch.getColumn(columnCount + 1).appendNull();
    }
    batchOrigins[batch.getRowCount()] = origin;
    batch.finishRows(1);
    int rowCount = batch.getRowCount();
    if (rowCount == batchOrigins.length
        || (rowCount % SIZE_CHECK_ROW_COUNT == 0 && batch.getByteCount() > MAX_BATCH_BYTE_COUNT)) {
      flushBatch();
    }
  }

  /** Returns the files once the store has them. */
  List<DataFile> finishFiles() {
    flushBatch();
    List<DataFile> files = writer.finishFiles();
    files.forEach(this::recordSegments);
    return files;
  }

  @Override
  public void close() {
    writer.close();
  }

  private void recordSegments(DataFile file) {
    String path = file.getPhysicalPath();
    Deque<RowRun> remaining = requireNonNull(runs.get(file.getPartition()));
    int rowCount = Math.toIntExact(file.getPhysicalRowCount());
    for (int position = 0; position < rowCount; ) {
      RowRun run = remaining.element();
      RoaringBitmap origins = run.origins().limit(rowCount - position);
      run.segments().add(OutputSegment.ofConsecutiveRows(path, origins, position));
      position += origins.getCardinality();
      run.origins().andNot(origins);
      if (run.origins().isEmpty()) {
        remaining.remove();
      }
    }
  }

  private void flushBatch() {
    if (batch.getRowCount() == 0) {
      return;
    }
    splitter.splitBatch(
        batch,
        (partition, unused, indexes, start, end) -> {
          RoaringBitmap origins = getCurrentRun(partition).origins();
          for (int index = start; index < end; index++) {
            origins.add(batchOrigins[indexes == null ? index : indexes[index]]);
          }
        });
    writer.writeBatch(batch);
    batch.clearRows();
  }

  @SuppressWarnings("ReferenceEquality") // Each sequence of origins has its own list.
  private RowRun getCurrentRun(Partition partition) {
    Deque<RowRun> partitionRuns = runs.computeIfAbsent(partition, unused -> new ArrayDeque<>());
    if (partitionRuns.isEmpty() || partitionRuns.getLast().segments() != segments) {
      partitionRuns.add(new RowRun(new RoaringBitmap(), segments));
    }
    return partitionRuns.getLast();
  }
}
