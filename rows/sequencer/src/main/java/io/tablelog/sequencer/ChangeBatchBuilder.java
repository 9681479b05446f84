package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.rules.ChangeRules;
import io.tablelog.sequencer.rules.UpsertShape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of one {@link ChangeBatch}. Not thread-safe. An invalid change throws {@link
 * IllegalArgumentException}, and is not added.
 *
 * <p>A row is a map by column name. A scalar is null or an object that {@link Value#of} accepts, a
 * list is a {@code Collection}, a map is a {@code Map}, and a struct is a {@code Map} by member
 * name.
 */
public final class ChangeBatchBuilder {
  static final String MISSING_VALUE_MESSAGE =
      "Every change needs a value for the key or sequence column '%s'";

  private final TableDefinition definition;
  private final List<Field> tableColumns;
  private final RowBatch rows;
  private final int keyColumnCount;
  private final int addressColumnCount;

  /** For each column of {@link #rows}, its index in the table. */
  private final int[] tableIndexes;

  private record ColumnSet(BitSet tableColumns, Set<Integer> omittedMemberIds) {}

  private final PartitionValues partitionValues;
  private final Map<ColumnSet, Integer> operationsByColumnSet = new HashMap<>();
  private final List<NamedFields> columnSets = new ArrayList<>();
  private final ImmutableIntArray.Builder operations = ImmutableIntArray.builder();
  private final ChangeRules rules;

  /** By index into {@link #columnSets}. */
  private final List<UpsertShape> shapes = new ArrayList<>();

  private boolean allowsIgnoredChanges;
  private boolean isBuilt;

  ChangeBatchBuilder(TableDefinition definition) {
    this.definition = definition;
    this.tableColumns = definition.getSchema().getFields();
    this.rows = new RowBatch(ChangeBatch.listColumns(definition));
    this.keyColumnCount = definition.getKeyFields().size();
    this.addressColumnCount = ChangeBatch.listAddressColumns(definition).size();
    this.tableIndexes = rows.getFields().stream().mapToInt(tableColumns::indexOf).toArray();
    this.partitionValues = new PartitionValues(definition, rows.getFields());
    this.rules = new ChangeRules(definition.findPrimaryKey().orElseThrow(), rows.getFields());
  }

  /**
   * Declares that late changes may be ignored, as when one job writes all columns. Only then may an
   * upsert omit some of the columns that a sequence column orders.
   */
  @CanIgnoreReturnValue
  public ChangeBatchBuilder allowIgnoredChanges() {
    allowsIgnoredChanges = true;
    return this;
  }

  /**
   * Sets the columns that {@code row} names, which include the key and any sequence column. The
   * others keep their values, or are null in a new row. A struct is replaced as a whole, so it must
   * give all of its members in the definition of this builder. With a sequence column, see {@link
   * #allowIgnoredChanges}.
   */
  @CanIgnoreReturnValue
  public ChangeBatchBuilder addUpsert(Map<String, ?> row) {
    BitSet namedColumns = new BitSet();
    @Nullable Object[] values = JavaValues.convertRow(tableColumns, row, namedColumns);
    List<Field> omittedMembers = JavaValues.listOmittedMembers(tableColumns, row);
    if (!omittedMembers.isEmpty()) {
      throw new IllegalArgumentException(
          """
          A struct omits its member '%s'. Give a value or null. To keep the stored value of an \
          added member, build the batch with a definition from before its addition"""
              .formatted(omittedMembers.get(0).name()));
    }
    return addUpsert(values, namedColumns);
  }

  /** Deletes the key of {@code row}, which needs only the key and any sequence column. */
  @CanIgnoreReturnValue
  public ChangeBatchBuilder addDelete(Map<String, ?> row) {
    return addDelete(JavaValues.convertRow(tableColumns, row, new BitSet()));
  }

  /**
   * The form of {@link #addUpsert(Map)} for connectors.
   *
   * @param row for each column of the table, an object as {@link ColumnVector} describes it
   * @param namedColumns the indexes of the columns to set
   */
  @CanIgnoreReturnValue
  public ChangeBatchBuilder addUpsert(@Nullable Object[] row, BitSet namedColumns) {
    return addUpsert(row, namedColumns, Set.of());
  }

  /**
   * Like the other form, but the struct members with {@code omittedMemberIds} keep their values.
   */
  @CanIgnoreReturnValue
  ChangeBatchBuilder addUpsert(
      @Nullable Object[] row, BitSet namedColumns, Set<Integer> omittedMemberIds) {
    checkLength(row);
    Integer operation = operationsByColumnSet.get(new ColumnSet(namedColumns, omittedMemberIds));
    if (operation == null) {
      BitSet columns = reorderColumns(namedColumns);
      UpsertShape shape = checkColumns(columns);
      appendUpsert(row, namedColumns, shape);
      operation = columnSets.size();
      operationsByColumnSet.put(
          new ColumnSet((BitSet) namedColumns.clone(), omittedMemberIds), operation);
      columnSets.add(
          NamedFields.ofColumns(columns).omitMembers(rows.getFields(), omittedMemberIds::contains));
      shapes.add(shape);
    } else {
      appendUpsert(row, namedColumns, shapes.get(operation));
    }
    operations.add(operation);
    return this;
  }

  /**
   * The form of {@link #addDelete(Map)} for connectors, with a value for each column of the table.
   */
  @CanIgnoreReturnValue
  public ChangeBatchBuilder addDelete(@Nullable Object[] row) {
    checkLength(row);
    // With a sequence column, the key is written to a marker in its partition.
    appendRow(
        row,
        Ints.asList(tableIndexes).subList(0, addressColumnCount)::contains,
        addressColumnCount,
        /* isWritten= */ definition.findPrimaryKey().orElseThrow().sequenceFieldId() != 0);
    operations.add(ChangeBatch.DELETE);
    return this;
  }

  /** Returns the batch. The builder cannot be used again. */
  public ChangeBatch build() {
    checkUsable();
    ChangeBatch.checkSize(rows.getRowCount(), rows.getByteCount());
    isBuilt = true;
    return new ChangeBatch(definition, rows, columnSets, operations.build());
  }

  /** Returns the approximate size in memory of the values so far. */
  public long getByteCount() {
    return rows.getByteCount();
  }

  void checkComplete(BitSet namedColumns) {
    rules.checkComplete(rules.describeUpsert(reorderColumns(namedColumns)));
  }

  /** Converts indexes of the table's columns to those of {@link #rows}. */
  private BitSet reorderColumns(BitSet namedColumns) {
    BitSet columns = new BitSet();
    for (int column = 0; column < tableIndexes.length; column++) {
      columns.set(column, namedColumns.get(tableIndexes[column]));
    }
    return columns;
  }

  private UpsertShape checkColumns(BitSet columns) {
    int missingColumn = columns.nextClearBit(0);
    if (missingColumn < keyColumnCount) {
      throw new IllegalArgumentException(
          MISSING_VALUE_MESSAGE.formatted(rows.getFields().get(missingColumn).name()));
    }
    UpsertShape shape = rules.describeUpsert(columns);
    if (!allowsIgnoredChanges) {
      rules.checkComplete(shape);
    }
    return shape;
  }

  private void appendUpsert(@Nullable Object[] row, BitSet namedColumns, UpsertShape shape) {
    rules.checkGroupValues(
        shape,
        column -> !namedColumns.get(tableIndexes[column]) || row[tableIndexes[column]] == null);
    // The rules decide whether an upsert may omit the sequence column.
    appendRow(
        row,
        namedColumns::get,
        namedColumns.get(tableIndexes[addressColumnCount - 1])
            ? addressColumnCount
            : keyColumnCount,
        /* isWritten= */ true);
  }

  private void checkLength(@Nullable Object[] row) {
    checkArgument(
        row.length == tableIndexes.length,
        "A row has %s values, expected %s",
        row.length,
        tableIndexes.length);
  }

  /** The first {@code requiredCount} columns of the batch need a value. */
  private void appendRow(
      @Nullable Object[] row, IntPredicate isNamed, int requiredCount, boolean isWritten) {
    checkUsable();
    ChangeBatch.checkSize(rows.getRowCount() + 1L, rows.getByteCount());
    @Nullable Object[] values = new Object[row.length];
    for (int column = 0; column < values.length; column++) {
      Field field = rows.getFields().get(column);
      boolean hasValue = isNamed.test(tableIndexes[column]);
      values[column] = hasValue ? row[tableIndexes[column]] : null;
      if (values[column] == null) {
        checkArgument(column >= requiredCount, MISSING_VALUE_MESSAGE, field.name());
        checkArgument(field.nullable() || !hasValue, "Column '%s' cannot be null", field.name());
      } else {
        JavaValues.checkMapKeys(field, values[column]);
      }
    }
    if (isWritten) {
      partitionValues.checkRow(values);
    }
    rows.appendRow(values);
  }

  private void checkUsable() {
    checkState(!isBuilt, "The change batch has been built");
    // An object of the wrong class leaves a part of its row in the columns.
    checkState(
        rows.getColumn(0).getSize() == rows.getRowCount(),
        "An earlier row had a value of the wrong class");
  }
}
