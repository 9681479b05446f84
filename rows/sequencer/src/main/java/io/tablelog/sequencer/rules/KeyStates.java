package io.tablelog.sequencer.rules;

import static io.tablelog.sequencer.rules.ChangeRules.NO_SEQUENCE;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The sequence values of numbered keys, which decide whether a change takes effect. The caller adds
 * what a key has in the read version, and then applies its changes in order. Threads may use
 * different keys concurrently.
 *
 * <ul>
 *   <li>A change is late if its sequence value is below that of the key's row. A marker counts only
 *       while the key has no row.
 *   <li>A delete leaves a marker with its own sequence value, in place of the key's earlier ones.
 *   <li>In an existing row, each sequence group is late or not by its own sequence column. An
 *       upsert of only groups may lack the table's sequence value. It then never passes a marker.
 *   <li>A key with neither a row nor a marker cannot be inserted below the <em>insert bound</em>,
 *       because its marker may have expired.
 * </ul>
 */
public final class KeyStates {
  private static final int NO_BATCH = -1;

  private final ChangeRules rules;
  private final long insertBound;
  private final int groupCount;
  private final int[] rowCounts;
  private final long[] rowSequences;
  private final long[] markerSequences;

  /** By key and then by group. */
  private final long[] groupSequences;

  private final boolean[] isDeleted;

  /** The batch that wrote the key's current row, and whether that batch inserted it. */
  private final int[] writingBatches;

  private final boolean[] isInserted;

  /** {@code insertBound} is {@link ChangeRules#NO_SEQUENCE} if the table has none. */
  public KeyStates(ChangeRules rules, long insertBound, int keyCount) {
    this.rules = rules;
    this.insertBound = insertBound;
    groupCount = rules.getGroupCount();
    rowCounts = new int[keyCount];
    rowSequences = createSequences(keyCount);
    markerSequences = createSequences(keyCount);
    groupSequences = createSequences(Math.multiplyExact(keyCount, groupCount));
    isDeleted = new boolean[keyCount];
    isInserted = new boolean[keyCount];
    writingBatches = new int[keyCount];
    Arrays.fill(writingBatches, NO_BATCH);
  }

  /** Adds {@code rowCount} live rows, the highest of whose sequence values is {@code sequence}. */
  public void addStoredRows(int keyNumber, long sequence, int rowCount) {
    rowCounts[keyNumber] += rowCount;
    rowSequences[keyNumber] = Math.max(rowSequences[keyNumber], sequence);
  }

  public void addStoredMarker(int keyNumber, long sequence) {
    markerSequences[keyNumber] = Math.max(markerSequences[keyNumber], sequence);
  }

  /**
   * Supplies the values of {@link ChangeRules#listGroupSequenceColumns}, which are the columns of
   * {@code values}, in the stored row that an upsert of the key would update.
   */
  public void setGroupSequences(int keyNumber, RowBatch values, int rowIndex) {
    for (int group = 0; group < groupCount; group++) {
      groupSequences[keyNumber * groupCount + group] =
          ChangeRules.readValue(values, group, rowIndex);
    }
  }

  /**
   * Applies the upsert at {@code rowIndex} of {@code changes}.
   *
   * @return null if it has no effect, and otherwise the columns that it sets, which nobody may
   *     modify. Unless a sequence group is late, that is the very set of {@code shape}. The new row
   *     replaces all rows of the key.
   * @throws IllegalArgumentException if its batch must be refused. The states are then invalid.
   */
  public @Nullable BitSet applyUpsert(
      int keyNumber, RowBatch changes, int rowIndex, UpsertShape shape, BatchTally tally) {
    long sequence = rules.readSequence(changes, rowIndex);
    boolean hasRow = rowCounts[keyNumber] > 0;
    boolean isLate = isLate(keyNumber, sequence);
    if (isLate && (!hasRow || shape.groups.isEmpty())) {
      tally.ignoredRowCount++;
      return null;
    }
    if (!hasRow) {
      checkInsert(keyNumber, changes, rowIndex, shape, sequence);
    }
    BitSet columns =
        shape.groups.isEmpty()
            ? shape.columns
            : applyGroups(keyNumber, changes, rowIndex, shape, sequence, tally);
    if (columns == null) {
      return null;
    }
    if (!hasRow) {
      tally.insertedRowCount++;
      isInserted[keyNumber] = true;
    } else if (writingBatches[keyNumber] != tally.batchIndex) {
      tally.updatedRowCount++;
      tally.deletedRowCount += rowCounts[keyNumber] - 1;
      isInserted[keyNumber] = false;
    }
    writingBatches[keyNumber] = tally.batchIndex;
    rowCounts[keyNumber] = 1;
    rowSequences[keyNumber] = Math.max(rowSequences[keyNumber], sequence);
    return columns;
  }

  /** Applies the delete at {@code rowIndex} of {@code changes}. Returns false if it is late. */
  public boolean applyDelete(int keyNumber, RowBatch changes, int rowIndex, BatchTally tally) {
    long sequence = rules.readSequence(changes, rowIndex);
    if (isLate(keyNumber, sequence)) {
      tally.ignoredRowCount++;
      return false;
    }
    if (writingBatches[keyNumber] != tally.batchIndex) {
      tally.deletedRowCount += rowCounts[keyNumber];
    } else if (isInserted[keyNumber]) {
      tally.insertedRowCount--;
    } else {
      tally.updatedRowCount--;
      tally.deletedRowCount++;
    }
    writingBatches[keyNumber] = NO_BATCH;
    rowCounts[keyNumber] = 0;
    rowSequences[keyNumber] = NO_SEQUENCE;
    Arrays.fill(groupSequences, keyNumber * groupCount, (keyNumber + 1) * groupCount, NO_SEQUENCE);
    markerSequences[keyNumber] = sequence;
    isDeleted[keyNumber] = true;
    return true;
  }

  /** Returns the sequence value of the marker that must be written, even beside a new row. */
  public OptionalLong findNewMarker(int keyNumber) {
    return isDeleted[keyNumber] && rules.hasSequenceColumn()
        ? OptionalLong.of(markerSequences[keyNumber])
        : OptionalLong.empty();
  }

  /**
   * Returns whether a stored marker of the key must be removed. Of several markers the highest
   * counts, so only one above the new marker is.
   */
  public boolean replacesMarker(int keyNumber, long storedSequence) {
    return storedSequence > markerSequences[keyNumber];
  }

  private boolean isLate(int keyNumber, long sequence) {
    return sequence < (rowCounts[keyNumber] > 0 ? rowSequences : markerSequences)[keyNumber];
  }

  /** Returns the columns of the upsert that are not late, or null if they would change nothing. */
  private @Nullable BitSet applyGroups(
      int keyNumber,
      RowBatch changes,
      int rowIndex,
      UpsertShape shape,
      long sequence,
      BatchTally tally) {
    BitSet columns = shape.columns;
    boolean isRowLate = sequence < rowSequences[keyNumber];
    boolean losesValues = isRowLate && shape.setsUngroupedValues;
    boolean hasEffect =
        rowCounts[keyNumber] == 0
            || sequence > rowSequences[keyNumber]
            || (!isRowLate && shape.setsUngroupedValues);
    if (isRowLate && columns.intersects(rules.getUngroupedColumns())) {
      columns = subtractColumns(columns, rules.getUngroupedColumns());
    }
    for (ChangeRules.Group group : shape.groups) {
      long groupSequence = rules.readGroupSequence(group, changes, rowIndex);
      int index = keyNumber * groupCount + group.index();
      if (groupSequence != NO_SEQUENCE && groupSequence >= groupSequences[index]) {
        groupSequences[index] = groupSequence;
        hasEffect = true;
      } else {
        losesValues |= groupSequence != NO_SEQUENCE;
        columns = subtractColumns(columns, group.columns());
      }
    }
    tally.ignoredRowCount += losesValues ? 1 : 0;
    return hasEffect ? columns : null;
  }

  private void checkInsert(
      int keyNumber, RowBatch changes, int rowIndex, UpsertShape shape, long sequence) {
    if (shape.missingColumn != null) {
      throw new IllegalArgumentException(
          "Cannot insert the row with the key %s: required column '%s' is missing"
              .formatted(formatKey(changes, rowIndex), shape.missingColumn.name()));
    }
    if (sequence < insertBound
        && sequence != NO_SEQUENCE
        && markerSequences[keyNumber] == NO_SEQUENCE) {
      Field column = changes.getFields().get(rules.getKeyColumnCount());
      throw new IllegalArgumentException(
          """
          Cannot insert the row with the key %s: its %s=%s is below %s, the value of an expired \
          delete marker, so it may revive a deleted row. To load old rows, use an append or a \
          merge, or set the table property %s=true during the backfill"""
              .formatted(
                  formatKey(changes, rowIndex),
                  column.name(),
                  Value.ofLong(sequence).toObject(column.type()),
                  Value.ofLong(insertBound).toObject(column.type()),
                  TableProperties.ALLOW_LATE_INSERTS));
    }
  }

  private String formatKey(RowBatch changes, int rowIndex) {
    return Arrays.deepToString(Arrays.copyOf(changes.getRow(rowIndex), rules.getKeyColumnCount()));
  }

  private static BitSet subtractColumns(BitSet columns, BitSet omitted) {
    BitSet difference = (BitSet) columns.clone();
    difference.andNot(omitted);
    return difference;
  }

  private static long[] createSequences(int count) {
    long[] sequences = new long[count];
    Arrays.fill(sequences, NO_SEQUENCE);
    return sequences;
  }
}
