package io.tablelog.planner.task;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.copy.RowOrder;
import io.tablelog.parquet.write.PartitionSplitter;
import io.tablelog.parquet.write.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes files in the table's sort order. Each buffer of rows is sorted in memory and gets files of
 * its own, which compaction later combines.
 */
final class SortingWriter implements OutputWriter {
  /** For each row: its origin, and the arrays that sort it and find its position. */
  private static final int INDEX_BYTE_COUNT = 32;

  private final TableWriter writer;
  private final PartitionSplitter splitter;
  private final RowOrder order;
  private final long maxBufferByteCount;
  private final RowBatch buffer;
  private final List<DataFile> files = new ArrayList<>();

  /** The list that receives each sequence of origins, by the sequence's first row in the buffer. */
  private final NavigableMap<Integer, List<OutputSegment>> sequences = new TreeMap<>();

  private final List<PendingSegment> pendingSegments = new ArrayList<>();
  private int[] bufferOrigins = {};

  private record PendingSegment(OutputSegment segment, List<OutputSegment> target) {}

  SortingWriter(
      TableWriter writer,
      TableDefinition definition,
      List<Field> sortColumns,
      long maxBufferByteCount) {
    this.writer = writer;
    this.splitter = new PartitionSplitter(definition);
    this.order =
        new RowOrder(sortColumns.stream().mapToInt(writer.getColumns()::indexOf).toArray());
    this.maxBufferByteCount = maxBufferByteCount;
    this.buffer = new RowBatch(writer.getColumns());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each sequence of origins has its own list.
  public void writeBatch(RowBatch batch, int[] origins, List<OutputSegment> segments) {
    int start = buffer.getRowCount();
    if (sequences.isEmpty() || sequences.lastEntry().getValue() != segments) {
      sequences.put(start, segments);
    }
    bufferOrigins = Ints.ensureCapacity(bufferOrigins, start + batch.getRowCount(), start);
    System.arraycopy(origins, 0, bufferOrigins, start, batch.getRowCount());
    buffer.appendRange(batch, 0, batch.getRowCount());
    if (buffer.getByteCount() + (long) INDEX_BYTE_COUNT * buffer.getRowCount()
        >= maxBufferByteCount) {
      flushBuffer();
    }
  }

  @Override
  public List<DataFile> finishFiles() {
    flushBuffer();
    pendingSegments.forEach(pending -> pending.target().add(pending.segment()));
    return List.copyOf(files);
  }

  private void flushBuffer() {
    Map<Partition, PrimitiveIterator.OfInt> rowsByPartition = new HashMap<>();
    writeSortedRows()
        .forEach((partition, rows) -> rowsByPartition.put(partition, rows.build().iterator()));
    for (DataFile file : writer.finishFiles()) {
      files.add(file);
      recordSegments(file, requireNonNull(rowsByPartition.get(file.getPartition())));
    }
    buffer.clearRows();
    sequences.clear();
  }

  /** Returns for each partition the indexes of its rows in the buffer, in the order of writing. */
  private Map<Partition, IntStream.Builder> writeSortedRows() {
    Map<Partition, IntStream.Builder> rowsByPartition = new HashMap<>();
    int[] sortedRows = order.sortRows(buffer);
    RowBatch batch = new RowBatch(buffer.getFields());
    for (int first = 0; first < sortedRows.length; first += RowBatch.TARGET_ROW_COUNT) {
      int offset = first;
      batch.appendSelection(
          buffer,
          sortedRows,
          first,
          Math.min(sortedRows.length, first + RowBatch.TARGET_ROW_COUNT));
      splitter.splitBatch(
          batch,
          (partition, unused, indexes, start, end) ->
              IntStream.range(start, end)
                  .map(index -> sortedRows[offset + (indexes == null ? index : indexes[index])])
                  .forEach(rowsByPartition.computeIfAbsent(partition, key -> IntStream.builder())));
      writer.writeBatch(batch);
      batch.clearRows();
    }
    return rowsByPartition;
  }

  /** Takes the rows of {@code file} from {@code writtenRows}. */
  private void recordSegments(DataFile file, PrimitiveIterator.OfInt writtenRows) {
    // The high half of an entry is a row's index in the buffer, and the low half is its position.
    long[] entries = new long[Math.toIntExact(file.getPhysicalRowCount())];
    Arrays.setAll(entries, position -> ((long) writtenRows.nextInt() << Integer.SIZE) | position);
    Arrays.sort(entries);
    for (int start = 0, end; start < entries.length; start = end) {
      int firstRow = getBufferIndex(entries[start]);
      int sequenceEnd =
          Objects.requireNonNullElse(sequences.higherKey(firstRow), Integer.MAX_VALUE);
      RoaringBitmap origins = new RoaringBitmap();
      for (end = start; end < entries.length && getBufferIndex(entries[end]) < sequenceEnd; end++) {
        origins.add(bufferOrigins[getBufferIndex(entries[end])]);
      }
      int[] positions = Arrays.stream(entries, start, end).mapToInt(entry -> (int) entry).toArray();
      pendingSegments.add(
          new PendingSegment(
              OutputSegment.ofScatteredRows(file.getPhysicalPath(), origins, positions),
              requireNonNull(sequences.floorEntry(firstRow)).getValue()));
    }
  }

  private static int getBufferIndex(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
