package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.ParallelColumns;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.copy.RowOrder;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.sequencer.index.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the rows that a group's upserts produce. Only partial upserts read old rows. */
final class NewRowWriter {
  /** The limit on the partitions of one commit, each of which needs a file. */
  private static final int MAX_PARTITION_COUNT = 10_000;

  private static final long MAX_BUFFERED_BYTE_COUNT = 16 << 20;
  private static final int MAX_BUFFERED_ROW_COUNT = 1 << 14;

  /** Decoding and encoding a file's rows takes up to about 80 MB, however small the file is. */
  private static final Semaphore DECODER_PERMITS =
      new Semaphore(Math.max(1, (int) (Runtime.getRuntime().maxMemory() >> 28)), /* fair= */ true);

  /** About the most that {@link TableReader#openFiles} fetches ahead. */
  private static final long MAX_FETCHED_BYTE_COUNT = 64 << 20;

  /** The copies of old rows take this much beside the reader's batch. */
  private static final long MAX_COPIED_BYTE_COUNT = 2 << 20;

  private final GroupChanges changes;
  private final TableWriter writer;
  private final boolean limitsPartitions;
  private final List<Field> tableColumns;

  /** For each column of the table, its index in a change batch. */
  private final int[] batchColumns;

  private final PrimitiveIterator.OfLong reservedIds;

  /**
   * {@code writer} must write the lineage columns. The inserted rows get {@code reservedIds}, and
   * then the ids that their commit assigns.
   */
  NewRowWriter(
      GroupChanges changes, TableWriter writer, long[] reservedIds, boolean limitsPartitions) {
    this.reservedIds = Arrays.stream(reservedIds).iterator();
    this.changes = changes;
    this.limitsPartitions = limitsPartitions;
    this.writer = writer;
    writer.setColumnLoop(ParallelColumns.LOOP);
    tableColumns = changes.getDefinition().getSchema().getFields();
    batchColumns =
        tableColumns.stream()
            .mapToInt(ChangeBatch.listColumns(changes.getDefinition())::indexOf)
            .toArray();
  }

  void writeRows(TableReader reader, IntPredicate isWritten) {

    List<KeyState> completeRows = new ArrayList<>();
    Map<DataFile, Map<Integer, KeyState>> partialRows = new TreeMap<>();
    // Sorted keys compress better, and give a lookup narrow page bounds.
    for (int keyNumber : sortKeys()) {
      if (!isWritten.test(keyNumber)) {
        continue;
      }
      KeyState state = changes.getState(keyNumber);
      if (state.hasNewRow() && state.keepsOldValues()) {
        StoredRow old = requireNonNull(state.findOldRow());
        partialRows.computeIfAbsent(old.file(), file -> new HashMap<>()).put(old.position(), state);
      } else if (state.hasNewRow()) {
        completeRows.add(state);
      }
    }
    int maxRowCount =
        (int)
            Longs.constrainToRange(
                MAX_BUFFERED_BYTE_COUNT / changes.estimateRowByteCount(),
                1,
                MAX_BUFFERED_ROW_COUNT);
    writeCompleteRows(Lists.partition(completeRows, maxRowCount));
    if (partialRows.isEmpty()) {
      writer.finishOpenFiles(ParallelColumns.LOOP);
    } else {
      writePartialRows(reader, partialRows);
    }
  }

  private void writeCompleteRows(List<List<KeyState>> chunks) {
    RowBatch output = new RowBatch(writer.getColumns());
    chunks.forEach(states -> writeBatch(states, null, 0, output));
  }

  /** The size of a batch says nothing about that of its old rows, so they have their own limits. */
  private void writePartialRows(
      TableReader reader, Map<DataFile, Map<Integer, KeyState>> partialRows) {
    long byteCount = partialRows.keySet().stream().mapToLong(DataFile::getByteCount).sum();
    try (var unused =
        WorkingMemory.OLD_FILES.allocateBytes(Math.min(byteCount, MAX_FETCHED_BYTE_COUNT))) {
      writer.shareMemoryLimit();
      reader
          .openFiles(
              List.copyOf(partialRows.keySet()),
              tableColumns,
              file ->
                  RoaringBitmap.bitmapOfUnordered(
                      Ints.toArray(requireNonNull(partialRows.get(file)).keySet())))
          .forEachRemaining(
              rows -> rewriteOldRows(rows, requireNonNull(partialRows.get(rows.getFile()))));
      writer.finishOpenFiles(ParallelColumns.LOOP);
    }
  }

  /** Leaves out the columns that are constant in each file, whose many ties make a sort slow. */
  private int[] sortKeys() {
    TableDefinition definition = changes.getDefinition();
    List<Field> constants =
        definition.getPartitionSpec().listIdentityColumns(definition.getSchema());
    RowBatch keys = changes.getKeys().getKeys();
    int[] columns =
        IntStream.range(0, keys.getFields().size())
            .filter(column -> !constants.contains(keys.getFields().get(column)))
            .toArray();
    return columns.length == 0
        ? changes.getKeys().sortKeys()
        : new RowOrder(columns).sortRows(keys);
  }

  private void rewriteOldRows(DataFileReader oldRows, Map<Integer, KeyState> statesByPosition) {
    DECODER_PERMITS.acquireUninterruptibly();
    try {
      RowBatch output = new RowBatch(writer.getColumns());
      for (RowBatch batch = oldRows.readBatch(); batch != null; batch = oldRows.readBatch()) {
        int rowCount = batch.getRowCount();
        int chunkRowCount =
            (int)
                Longs.constrainToRange(
                    MAX_COPIED_BYTE_COUNT * rowCount / (1 + batch.getByteCount()),
                    1,
                    MAX_BUFFERED_ROW_COUNT);
        for (int start = 0; start < rowCount; start += chunkRowCount) {
          writeBatch(
              IntStream.range(start, Math.min(rowCount, start + chunkRowCount))
                  .mapToObj(
                      index -> requireNonNull(statesByPosition.get(oldRows.getPosition(index))))
                  .toList(),
              batch,
              start,
              output);
        }
      }
    } finally {
      DECODER_PERMITS.release();
    }
  }

  private void copyColumn(
      int column,
      List<KeyState> states,
      @Nullable RowBatch oldValues,
      int oldStart,
      ColumnVector values) {
    for (int index = 0; index < states.size(); index++) {
      KeyState.Upsert upsert = states.get(index).findUpsert(batchColumns[column]);
      if (upsert != null && upsert.omitsMembers(batchColumns[column])) {
        Object oldValue =
            oldValues == null ? null : oldValues.getColumn(column).getObject(oldStart + index);
        values.appendObject(states.get(index).mergeMembers(batchColumns[column], oldValue));
      } else if (upsert != null) {
        values.appendValue(upsert.rows.getColumn(batchColumns[column]), upsert.rowIndex);
      } else if (oldValues != null) {
        values.appendValue(oldValues.getColumn(column), oldStart + index);
      } else {
        values.appendNull();
      }
    }
  }

  /**
   * {@code oldValues} has the old rows of {@code states} from {@code oldStart} on, or is null if
   * they need none.
   */
  private void writeBatch(
      List<KeyState> states, @Nullable RowBatch oldValues, int oldStart, RowBatch output) {
    List<KeyState.Upsert> completeUpserts =
        states.stream().flatMap(state -> Stream.ofNullable(state.findCompleteUpsert())).toList();
    if (completeUpserts.size() == states.size()) {
      RowGatherer gatherer = new RowGatherer(completeUpserts);
      ParallelColumns.LOOP.forEachColumn(
          batchColumns.length,
          column -> gatherer.copyColumn(batchColumns[column], output.getColumn(column)));
    } else {
      ParallelColumns.LOOP.forEachColumn(
          batchColumns.length,
          column -> copyColumn(column, states, oldValues, oldStart, output.getColumn(column)));
    }
    LongVector rowIds = (LongVector) output.getColumn(batchColumns.length);
    for (KeyState state : states) {
      // The commit replaces a null with a new row id, and with its own version.
      if (state.getRowId() != StoredRow.NO_ROW_ID) {
        rowIds.appendLong(state.getRowId());
      } else if (reservedIds.hasNext()) {
        rowIds.appendLong(reservedIds.nextLong());
      } else {
        rowIds.appendNull();
      }
      output.getColumn(batchColumns.length + 1).appendNull();
    }
    output.finishRows(states.size());
    writer.writeBatch(output);
    output.clearRows();
    if (limitsPartitions) {
      checkPartitionCount(writer);
    }
  }

  static void checkPartitionCount(TableWriter writer) {
    checkPartitionCount(writer.getPartitionCount());
  }

  static void checkPartitionCount(int partitionCount) {
    checkArgument(
        partitionCount <= MAX_PARTITION_COUNT,
        "The change batch exceeds the limit of %s partitions; split it, or partition by a column with fewer values",
        MAX_PARTITION_COUNT);
  }
}
