package io.tablelog.sequencer.rules;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.SequenceGroup;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** What a table's key and sequence columns imply for the columns of its changes. Immutable. */
public final class ChangeRules {
  /** Stands for a null, and for every value in a table without a sequence column. */
  public static final long NO_SEQUENCE = Long.MIN_VALUE;

  /** A sequence group, by column indexes. {@code columns} includes {@code sequenceColumn}. */
  record Group(int index, int sequenceColumn, BitSet columns) {}

  private final List<Field> columns;
  private final int keyColumnCount;
  private final boolean hasSequenceColumn;
  private final List<Group> groups = new ArrayList<>();

  /** The columns outside the key and all groups, which the table's sequence column orders. */
  private final BitSet ungroupedColumns = new BitSet();

  /**
   * Creates the rules for changes whose {@code columns} are those of {@code key}, any sequence
   * column, and then the table's other columns.
   */
  public ChangeRules(PrimaryKey key, List<Field> columns) {
    this.columns = columns;
    keyColumnCount = key.fieldIds().size();
    hasSequenceColumn = key.sequenceFieldId() != 0;
    ungroupedColumns.set(keyColumnCount, columns.size());
    List<Integer> fieldIds = columns.stream().map(Field::id).toList();
    for (SequenceGroup group : key.sequenceGroups()) {
      int sequenceColumn = fieldIds.indexOf(group.sequenceFieldId());
      BitSet members = new BitSet();
      members.set(sequenceColumn);
      group.fieldIds().forEach(fieldId -> members.set(fieldIds.indexOf(fieldId)));
      groups.add(new Group(groups.size(), sequenceColumn, members));
      ungroupedColumns.andNot(members);
    }
  }

  public boolean hasSequenceColumn() {
    return hasSequenceColumn;
  }

  /** Returns the sequence column of each group, for {@link KeyStates#setGroupSequences}. */
  public List<Field> listGroupSequenceColumns() {
    return groups.stream().map(group -> columns.get(group.sequenceColumn())).toList();
  }

  /**
   * Prepares the rules for all upserts that name {@code namedColumns}.
   *
   * @throws IllegalArgumentException if they name a column without the sequence column that orders
   *     it
   */
  public UpsertShape describeUpsert(BitSet namedColumns) {
    List<Group> namedGroups = new ArrayList<>();
    for (Group group : groups) {
      if (group.columns().intersects(namedColumns)) {
        checkArgument(
            namedColumns.get(group.sequenceColumn()),
            "An upsert that sets a column of the sequence group '%s' must also set that sequence column",
            columns.get(group.sequenceColumn()).name());
        namedGroups.add(group);
      }
    }
    int missingColumn = namedColumns.nextClearBit(0);
    while (missingColumn < columns.size() && columns.get(missingColumn).nullable()) {
      missingColumn = namedColumns.nextClearBit(missingColumn + 1);
    }
    BitSet ungroupedValues = (BitSet) ungroupedColumns.clone();
    ungroupedValues.and(namedColumns);
    if (hasSequenceColumn && !namedColumns.get(keyColumnCount)) {
      checkArgument(
          ungroupedValues.isEmpty() && !namedGroups.isEmpty(),
          "Every change needs a value for the key or sequence column '%s'%s",
          columns.get(keyColumnCount).name(),
          groups.isEmpty() ? "" : ", unless it sets only sequence groups");
    }
    return new UpsertShape(
        namedColumns,
        List.copyOf(namedGroups),
        ungroupedValues.cardinality() > (hasSequenceColumn ? 1 : 0),
        missingColumn < columns.size() ? columns.get(missingColumn) : null);
  }

  /**
   * Refuses upserts that set only some of the columns which one sequence column orders. They raise
   * its value for all of those columns, so a job that owns the others could lose its values.
   */
  public void checkComplete(UpsertShape shape) {
    if (hasSequenceColumn && shape.columns.get(keyColumnCount)) {
      checkComplete(shape, ungroupedColumns, keyColumnCount);
    }
    shape.groups.forEach(group -> checkComplete(shape, group.columns(), group.sequenceColumn()));
  }

  private void checkComplete(UpsertShape shape, BitSet orderedColumns, int sequenceColumn) {
    List<String> omitted =
        orderedColumns.stream()
            .filter(column -> !shape.columns.get(column))
            .mapToObj(column -> columns.get(column).name())
            .toList();
    if (omitted.isEmpty()) {
      return;
    }
    throw new PartialUpsertException(
        """
        An upsert sets the sequence column '%s' but omits %s, which that column also orders, so a \
        job that sets those could lose its values. Set them too, or give each job's columns a \
        sequence group. If late changes may be ignored, as when one job writes all columns, declare \
        that with the writer's option allow-ignored-changes (allowIgnoredChanges in Java)"""
            .formatted(
                columns.get(sequenceColumn).name(),
                Ascii.truncate(omitted.toString(), 200, "...")));
  }

  /**
   * Refuses an upsert that has a value in a group whose sequence column is null.
   *
   * @param isNull tests the index of a column
   */
  public void checkGroupValues(UpsertShape shape, IntPredicate isNull) {
    for (Group group : shape.groups) {
      if (isNull.test(group.sequenceColumn())) {
        checkOmitted(group, isNull);
      }
    }
  }

  int getGroupCount() {
    return groups.size();
  }

  int getKeyColumnCount() {
    return keyColumnCount;
  }

  BitSet getUngroupedColumns() {
    return ungroupedColumns;
  }

  long readSequence(RowBatch changes, int rowIndex) {
    return hasSequenceColumn ? readValue(changes, keyColumnCount, rowIndex) : NO_SEQUENCE;
  }

  /** Returns {@link #NO_SEQUENCE} if all columns of the group are null, which omits the group. */
  long readGroupSequence(Group group, RowBatch changes, int rowIndex) {
    if (changes.getColumn(group.sequenceColumn()).isNull(rowIndex)) {
      checkOmitted(group, column -> changes.getColumn(column).isNull(rowIndex));
    }
    return readValue(changes, group.sequenceColumn(), rowIndex);
  }

  private void checkOmitted(Group group, IntPredicate isNull) {
    for (int column : group.columns().stream().toArray()) {
      checkArgument(
          isNull.test(column),
          "Column '%s' has a value, but its sequence column '%s' is null",
          columns.get(column).name(),
          columns.get(group.sequenceColumn()).name());
    }
  }

  static long readValue(RowBatch rows, int column, int rowIndex) {
    LongVector values = (LongVector) rows.getColumn(column);
    return values.isNull(rowIndex) ? NO_SEQUENCE : values.getLong(rowIndex);
  }
}
