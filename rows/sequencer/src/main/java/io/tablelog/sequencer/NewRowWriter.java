package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.sequencer.index.StoredRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the rows that a group's upserts produce. Only partial upserts read old rows. */
final class NewRowWriter {
  /** The limit on the partitions of one commit, each of which needs a file. */
  private static final int MAX_PARTITION_COUNT = 10_000;

  private static final long MAX_BUFFERED_BYTE_COUNT = 16 << 20;

  private final GroupChanges changes;
  private final TableWriter writer;
  private final List<Field> tableColumns;

  /** For each column of the table, its index in a change batch. */
  private final int[] batchColumns;

  private final RowBatch output;

  /** {@code writer} must write the lineage columns. */
  NewRowWriter(GroupChanges changes, TableWriter writer) {
    this.changes = changes;
    this.writer = writer;
    tableColumns = changes.getDefinition().getSchema().getFields();
    batchColumns =
        tableColumns.stream()
            .mapToInt(ChangeBatch.listColumns(changes.getDefinition())::indexOf)
            .toArray();
    output = new RowBatch(writer.getColumns());
  }

  void writeRows(TableReader reader) {

    Map<DataFile, Map<Integer, KeyState>> partialRows = new TreeMap<>();
    // Sorted keys compress better, and give a lookup narrow page bounds.
    for (int keyNumber : changes.getKeys().sortKeys()) {
      KeyState state = changes.getState(keyNumber);
      if (state.hasNewRow() && state.keepsOldValues()) {
        StoredRow old = requireNonNull(state.findOldRow());
        partialRows.computeIfAbsent(old.file(), file -> new HashMap<>()).put(old.position(), state);
      } else if (state.hasNewRow()) {
        writeRow(state, null, 0);
      }
    }
    reader
        .openFiles(
            List.copyOf(partialRows.keySet()),
            tableColumns,
            file ->
                RoaringBitmap.bitmapOfUnordered(
                    Ints.toArray(requireNonNull(partialRows.get(file)).keySet())))
        .forEachRemaining(
            rows -> writePartialRows(rows, requireNonNull(partialRows.get(rows.getFile()))));
    flushRows();
  }

  private void writePartialRows(DataFileReader oldRows, Map<Integer, KeyState> statesByPosition) {
    for (RowBatch batch = oldRows.readBatch(); batch != null; batch = oldRows.readBatch()) {
      for (int index = 0; index < batch.getRowCount(); index++) {
        writeRow(requireNonNull(statesByPosition.get(oldRows.getPosition(index))), batch, index);
      }
    }
  }

  private void writeRow(KeyState state, @Nullable RowBatch oldValues, int oldIndex) {
    for (int column = 0; column < batchColumns.length; column++) {
      KeyState.Upsert upsert = state.findUpsert(batchColumns[column]);
      if (upsert != null) {
        output
            .getColumn(column)
            .appendValue(upsert.rows.getColumn(batchColumns[column]), upsert.rowIndex);
      } else if (oldValues != null) {
        output.getColumn(column).appendValue(oldValues.getColumn(column), oldIndex);
      } else {
        output.getColumn(column).appendNull();
      }
    }
    // The commit replaces a null with a new row id, and with its own version.
    StoredRow old = state.findOldRow();
    output
        .getColumn(batchColumns.length)
        .appendObject(old == null || old.rowId() == StoredRow.NO_ROW_ID ? null : old.rowId());
    output.getColumn(batchColumns.length + 1).appendNull();
    output.finishRows(1);
    if (output.getRowCount() == RowBatch.TARGET_ROW_COUNT
        || output.getByteCount() > MAX_BUFFERED_BYTE_COUNT) {
      flushRows();
    }
  }

  private void flushRows() {
    writer.writeBatch(output);
    output.clearRows();
    checkPartitionCount(writer);
  }

  static void checkPartitionCount(TableWriter writer) {
    checkArgument(
        writer.getPartitionCount() <= MAX_PARTITION_COUNT,
        "The change batch exceeds the limit of %s partitions; split it, or partition by a column with fewer values",
        MAX_PARTITION_COUNT);
  }
}
