package io.tablelog.sequencer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.MarkerWriter;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.sequencer.index.KeySet;
import io.tablelog.sequencer.index.StoredRow;
import io.tablelog.sequencer.rules.BatchTally;
import io.tablelog.sequencer.rules.ChangeRules;
import io.tablelog.sequencer.rules.KeyStates;
import io.tablelog.sequencer.rules.UpsertShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Applies the batches of a group, in order, to the stored rows of their keys. */
final class GroupChanges {
  private final TableDefinition definition;
  private final List<ChangeBatch> batches;
  private final KeySet keys;

  /** By batch and change, the number of its key. */
  private final int[][] keyNumbers;

  private final ChangeRules rules;
  private final KeyState[] states;
  private final RowCounts[] rowCounts;
  private KeyStates decisions;
  private List<StoredRow> liveRows = List.of();
  private List<StoredRow> markers = List.of();

  /** Each of {@code batches} has the columns of {@code definition}. */
  GroupChanges(TableDefinition definition, List<ChangeBatch> batches) {
    this.definition = definition;
    this.batches = batches;
    keys = new KeySet(definition.getKeyFields());
    keyNumbers = new int[batches.size()][];
    keys.reserveKeys(batches.stream().mapToInt(ChangeBatch::getChangeCount).sum());
    Arrays.setAll(keyNumbers, index -> keys.addKeys(batches.get(index).getRows()));
    rules =
        new ChangeRules(
            definition.findPrimaryKey().orElseThrow(), ChangeBatch.listColumns(definition));
    decisions = new KeyStates(rules, ChangeRules.NO_SEQUENCE, 0);
    rowCounts = new RowCounts[batches.size()];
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
    return Predicates.or(keys.toPredicate(definition), matchDigestFiles());
  }

  Predicate matchDigestFiles() {
    return hasSequenceColumn()
        ? MarkerWriter.matchDigestFiles(definition)
        : Predicates.alwaysFalse();
  }

  /**
   * Returns the check for a commit of changes that were applied under {@code definition}. No lock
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

  /** Returns whether a new row keeps the id of a row whose file has no lineage. */
  boolean updatesUnnumberedRow() {
    for (KeyState state : states) {
      StoredRow old = state.findOldRow();
      if (old != null && old.rowId() == StoredRow.NO_ROW_ID && state.hasNewRow()) {
        return true;
      }
    }
    return false;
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
    return rules.hasSequenceColumn();
  }

  /** Returns the sequence value of the marker that the key needs. */
  OptionalLong findNewMarker(int keyNumber) {
    return decisions.findNewMarker(keyNumber);
  }

  /** Returns the rows that a batch changed in its last {@link #applyBatch}. */
  RowCounts getRowCounts(int batchIndex) {
    return rowCounts[batchIndex];
  }

  /**
   * Starts again from the rows and markers of a read version, with no batch applied.
   *
   * @param insertBound the result of {@code InsertBounds.findBound} for that version
   * @param reader reads the old rows' sequence values, only if the table has sequence groups
   */
  void resetStates(List<StoredRow> storedRows, long insertBound, TableReader reader) {
    Arrays.setAll(states, keyNumber -> new KeyState());
    decisions = new KeyStates(rules, insertBound, states.length);
    liveRows = new ArrayList<>(storedRows.size());
    markers = new ArrayList<>();
    IdentityHashMap<DataFile, Boolean> markerFlags = new IdentityHashMap<>();
    for (StoredRow row : storedRows) {
      if (markerFlags.computeIfAbsent(row.file(), MarkerFiles::isMarkerFile)) {
        decisions.addStoredMarker(row.keyNumber(), row.sequence());
        markers.add(row);
      } else {
        RoaringBitmap others = row.otherPositions();
        decisions.addStoredRows(
            row.keyNumber(), row.sequence(), 1 + (others == null ? 0 : others.getCardinality()));
        states[row.keyNumber()].addStoredRow(row);
        liveRows.add(row);
      }
    }
    List<Field> groupColumns = rules.listGroupSequenceColumns();
    if (!groupColumns.isEmpty()) {
      readGroupSequences(groupColumns, reader);
    }
  }

  private void readGroupSequences(List<Field> columns, TableReader reader) {
    Map<DataFile, Map<Integer, Integer>> keyNumbersByFile = new TreeMap<>();
    for (KeyState state : states) {
      StoredRow old = state.findOldRow();
      if (old != null) {
        keyNumbersByFile
            .computeIfAbsent(old.file(), file -> new HashMap<>())
            .put(old.position(), old.keyNumber());
      }
    }
    reader
        .openFiles(
            List.copyOf(keyNumbersByFile.keySet()),
            columns,
            file ->
                RoaringBitmap.bitmapOfUnordered(
                    Ints.toArray(requireNonNull(keyNumbersByFile.get(file)).keySet())))
        .forEachRemaining(
            rows -> {
              var keyNumbersByPosition = requireNonNull(keyNumbersByFile.get(rows.getFile()));
              for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                for (int index = 0; index < batch.getRowCount(); index++) {
                  decisions.setGroupSequences(
                      requireNonNull(keyNumbersByPosition.get(rows.getPosition(index))),
                      batch,
                      index);
                }
              }
            });
  }

  /**
   * Applies the next batch.
   *
   * @throws IllegalArgumentException if the rules refuse it. The states are then invalid.
   */
  void applyBatch(int batchIndex) {
    ChangeBatch batch = batches.get(batchIndex);
    RowBatch rows = batch.getRows();
    List<UpsertShape> shapes =
        batch.getColumnSets().stream().map(named -> rules.describeUpsert(named.columns())).toList();
    BatchTally tally = new BatchTally(batchIndex);
    for (int index = 0; index < rows.getRowCount(); index++) {
      int keyNumber = keyNumbers[batchIndex][index];
      int operation = batch.getOperation(index);
      if (operation == ChangeBatch.DELETE) {
        if (decisions.applyDelete(keyNumber, rows, index, tally)) {
          states[keyNumber].applyDelete(rows, index);
        }
        continue;
      }
      BitSet columns = decisions.applyUpsert(keyNumber, rows, index, shapes.get(operation), tally);
      if (columns != null) {
        states[keyNumber].applyUpsert(
            rows, index, batch.getColumnSets().get(operation).retainColumns(columns));
      }
    }
    rowCounts[batchIndex] = tally.getCounts();
  }

  /** Returns, for {@code ReplacedMarkers.rewriteFile}, the stored markers that must be removed. */
  SortedMap<DataFile, RoaringBitmap> findReplacedMarkers() {
    SortedMap<DataFile, RoaringBitmap> positions = new TreeMap<>();
    for (StoredRow marker : markers) {
      if (decisions.replacesMarker(marker.keyNumber(), marker.sequence())) {
        positions
            .computeIfAbsent(marker.file(), file -> new RoaringBitmap())
            .add(marker.position());
      }
    }
    return positions;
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
