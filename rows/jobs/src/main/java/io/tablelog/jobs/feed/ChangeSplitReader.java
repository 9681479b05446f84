package io.tablelog.jobs.feed;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.TableReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changed rows of one split, always in the same order. A row whose id has no counterpart
 * was inserted or deleted. One whose counterpart has another update version was updated, and any
 * other was only copied, and is omitted. Not thread-safe. It holds nothing that must be closed.
 */
public final class ChangeSplitReader {
  private final boolean isBefore;
  private final boolean omitsUpdates;
  private final @Nullable Counterparts counterparts;
  private final RowSource.BatchReader rows;

  /** For each output column, its index in {@link #rows}, or -1 if it is null. */
  private final int[] sourceIndexes;

  private final RowBatch changedRows;
  private final int[] changedIndexes = new int[RowBatch.TARGET_ROW_COUNT];
  private final boolean[] isUpdated = new boolean[RowBatch.TARGET_ROW_COUNT];

  /** Reads the lineage of the counterparts from the store. */
  public ChangeSplitReader(TableReader reader, FeedColumns columns, ChangeSplit split) {
    this(new StoredRows(applyDefinition(reader, split)), columns, split);
  }

  ChangeSplitReader(RowSource source, FeedColumns columns, ChangeSplit split) {
    isBefore = split.isBefore();
    omitsUpdates = isBefore && !columns.hasPreimages();
    counterparts = split.counterparts().isEmpty() ? null : new Counterparts(source, columns, split);
    List<Field> valueColumns = columns.listValueColumns(isBefore);
    List<Field> readColumns =
        counterparts == null ? valueColumns : columns.listReadColumns(isBefore);
    rows = source.openRows(split.files(), readColumns);
    sourceIndexes =
        columns.columns().stream()
            .mapToInt(
                column ->
                    valueColumns.contains(column) ? FeedColumns.findIndex(readColumns, column) : -1)
            .toArray();
    changedRows = new RowBatch(columns.columns());
  }

  private static TableReader applyDefinition(TableReader reader, ChangeSplit split) {
    TableDefinition definition = split.definition();
    return (definition == null
            ? reader
            : reader.withNameMappingOf(definition, split.hasFixedNames()))
        .withHiddenFields(split.hiddenFieldIds());
  }

  /** Returns at least one row, or null after the last. It blocks, and reuses the previous batch. */
  public @Nullable RowBatch readBatch() {
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      if (counterparts == null && batch.getFields().size() == sourceIndexes.length) {
        return batch;
      }
      int changedRowCount = classifyRows(batch);
      if (changedRowCount > 0) {
        copyChangedRows(batch, changedRowCount);
        return changedRows;
      }
    }
    return null;
  }

  /** Returns the type of the row at {@code rowIndex} of the current batch. */
  public ChangeType getChangeType(int rowIndex) {
    if (isUpdated[rowIndex]) {
      return isBefore ? ChangeType.UPDATE_PREIMAGE : ChangeType.UPDATE_POSTIMAGE;
    }
    return isBefore ? ChangeType.DELETE : ChangeType.INSERT;
  }

  /** Fills {@link #changedIndexes} and {@link #isUpdated}, and returns their length. */
  private int classifyRows(RowBatch batch) {
    int changedRowCount = 0;
    for (int index = 0; index < batch.getRowCount(); index++) {
      Counterparts.Match match =
          counterparts == null ? Counterparts.Match.NONE : counterparts.matchRow(batch, index);
      if (match == Counterparts.Match.NONE
          || (match == Counterparts.Match.UPDATE && !omitsUpdates)) {
        isUpdated[changedRowCount] = match == Counterparts.Match.UPDATE;
        changedIndexes[changedRowCount++] = index;
      }
    }
    return changedRowCount;
  }

  private void copyChangedRows(RowBatch batch, int rowCount) {
    changedRows.clearRows();
    for (int columnIndex = 0; columnIndex < sourceIndexes.length; columnIndex++) {
      ColumnVector column = changedRows.getColumn(columnIndex);
      if (sourceIndexes[columnIndex] >= 0) {
        column.appendSelection(
            batch.getColumn(sourceIndexes[columnIndex]), changedIndexes, 0, rowCount);
      } else {
        for (int index = 0; index < rowCount; index++) {
          column.appendNull();
        }
      }
    }
    changedRows.finishRows(rowCount);
  }
}
