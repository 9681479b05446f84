package io.tablelog.sequencer;

import com.google.common.collect.ImmutableSortedMap;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.sequencer.index.KeySet;
import io.tablelog.sequencer.index.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.roaringbitmap.RoaringBitmap;

/** Applies the batches of a group, in order, to the stored rows of their keys. Does no I/O. */
final class GroupChanges {
  private final TableDefinition definition;
  private final List<ChangeBatch> batches;
  private final KeySet keys;

  /** By batch and change, the number of its key. */
  private final int[][] keyNumbers;

  private final BitSet requiredColumns = new BitSet();
  private final boolean hasSequenceColumn;
  private final KeyState[] states;
  private List<StoredRow> liveRows = List.of();

  /** Each of {@code batches} has the columns of {@code definition}. */
  GroupChanges(TableDefinition definition, List<ChangeBatch> batches) {
    this.definition = definition;
    this.batches = batches;
    keys = new KeySet(definition.getKeyFields());
    keyNumbers = new int[batches.size()][];
    for (int index = 0; index < keyNumbers.length; index++) {
      RowBatch rows = batches.get(index).getRows();
      keyNumbers[index] = new int[rows.getRowCount()];
      Arrays.setAll(keyNumbers[index], rowIndex -> keys.addKey(rows, rowIndex));
    }
    List<Field> columns = ChangeBatch.listColumns(definition);
    for (int column = 0; column < columns.size(); column++) {
      requiredColumns.set(column, !columns.get(column).nullable());
    }
    hasSequenceColumn = definition.findPrimaryKey().orElseThrow().sequenceFieldId() != 0;
    states = new KeyState[keys.getKeyCount()];
  }

  TableDefinition getDefinition() {
    return definition;
  }

  KeySet getKeys() {
    return keys;
  }

  /** Returns a predicate that matches every row and marker of the keys. */
  Predicate computeReadPredicate() {
    return Predicates.or(
        keys.toPredicate(definition),
        hasSequenceColumn ? MarkerWriter.matchDigestFiles(definition) : Predicates.alwaysFalse());
  }

  /**
   * Returns the check for a commit of changes that were applied under {@code definition}. No hold
   * delays an alteration, so it accepts those that the result does not depend on.
   */
  static DefinitionCheck requireDefinition(TableDefinition definition) {
    return current ->
        current.getSchema().equals(definition.getSchema())
                && current.findPrimaryKey().equals(definition.findPrimaryKey())
                && current.getPartitioning().specs().contains(definition.getPartitionSpec())
            ? Optional.empty()
            : Optional.of("The changes were applied under an earlier definition");
  }

  KeyState getState(int keyNumber) {
    return states[keyNumber];
  }

  /** Returns the current states, which {@link #resetStates} does not change. */
  List<KeyState> listStates() {
    return List.of(states);
  }

  /** Returns the highest mean size of a change among the batches, and at least 1. */
  long estimateRowByteCount() {
    return 1
        + batches.stream()
            .mapToLong(batch -> batch.getByteCount() / Math.max(1, batch.getChangeCount()))
            .max()
            .orElse(0);
  }

  boolean hasSequenceColumn() {
    return hasSequenceColumn;
  }

  /** Starts again from the rows and markers of a read version, with no batch applied. */
  void resetStates(List<StoredRow> storedRows) {
    Arrays.setAll(states, keyNumber -> new KeyState());
    liveRows = new ArrayList<>(storedRows.size());
    IdentityHashMap<DataFile, Boolean> markerFlags = new IdentityHashMap<>();
    for (StoredRow row : storedRows) {
      boolean isMarker = markerFlags.computeIfAbsent(row.file(), MarkerFiles::isMarkerFile);
      states[row.keyNumber()].addStoredRow(row, isMarker);
      if (!isMarker) {
        liveRows.add(row);
      }
    }
  }

  /**
   * Applies the next batch.
   *
   * @throws IllegalArgumentException if it inserts a row without a required column. The states are
   *     then invalid.
   */
  void applyBatch(int batchIndex) {
    ChangeBatch batch = batches.get(batchIndex);
    RowBatch rows = batch.getRows();
    int sequenceColumn = keys.getKeys().getFields().size();
    for (int index = 0; index < rows.getRowCount(); index++) {
      int keyNumber = keyNumbers[batchIndex][index];
      KeyState state = states[keyNumber];
      long sequence =
          hasSequenceColumn
              ? ((LongVector) rows.getColumn(sequenceColumn)).getLong(index)
              : StoredRow.NO_SEQUENCE;
      if (state.supersedesChange(sequence)) {
        continue;
      }
      if (batch.getOperation(index) == ChangeBatch.DELETE) {
        state.applyDelete(sequence);
        continue;
      }
      NamedFields named = batch.getColumnSets().get(batch.getOperation(index));
      if (!state.hasRow()) {
        checkInsertable(rows.getFields(), named.columns(), keyNumber);
      }
      state.applyUpsert(rows, index, named, sequence);
    }
  }

  private void checkInsertable(List<Field> fields, BitSet columns, int keyNumber) {
    for (int column = columns.nextClearBit(0);
        column < fields.size();
        column = columns.nextClearBit(column + 1)) {
      if (requiredColumns.get(column)) {
        throw new IllegalArgumentException(
            "Cannot insert the row with the key %s: required column '%s' is missing"
                .formatted(
                    Arrays.deepToString(keys.getKeys().getRow(keyNumber)),
                    fields.get(column).name()));
      }
    }
  }

  /** The positions that a file's vector has, and those that the group adds. */
  record Deletion(DeletedPositions current, RoaringBitmap additional) {}

  /** Returns the deletion from each file that loses a row. */
  SortedMap<DataFile, Deletion> computeDeletions() {
    // The rows of one file share one description, whose hash would cost more than the addition.
    IdentityHashMap<DataFile, Deletion> deletions = new IdentityHashMap<>();
    for (StoredRow row : liveRows) {
      if (states[row.keyNumber()].deletesStoredRows()) {
        RoaringBitmap positions =
            deletions
                .computeIfAbsent(
                    row.file(), file -> new Deletion(row.deletedPositions(), new RoaringBitmap()))
                .additional();
        positions.add(row.position());
        if (row.otherPositions() != null) {
          positions.or(row.otherPositions());
        }
      }
    }
    return ImmutableSortedMap.copyOf(deletions);
  }
}
