package io.tablelog.sequencer.rules;

import static com.google.common.base.Preconditions.checkArgument;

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
   * @throws IllegalArgumentException if they name a column of a group without its sequence column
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
    return new UpsertShape(
        namedColumns,
        List.copyOf(namedGroups),
        ungroupedValues.cardinality() > (hasSequenceColumn ? 1 : 0),
        missingColumn < columns.size() ? columns.get(missingColumn) : null);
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
