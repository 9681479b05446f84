package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rows of an encoded change batch, and collects them column by column. An invalid one
 * throws {@link IllegalArgumentException}. Not thread-safe.
 */
final class DecodedChanges {
  private final TableDefinition definition;
  private final List<NamedFields> columnSets;
  private final RowBatch rows;
  private final int keyColumnCount;
  private final int addressColumnCount;
  private final ImmutableIntArray.Builder operations = ImmutableIntArray.builder();

  DecodedChanges(TableDefinition definition, List<NamedFields> columnSets) {
    this.definition = definition;
    this.columnSets = columnSets;
    rows = new RowBatch(ChangeBatch.listColumns(definition));
    keyColumnCount = definition.getKeyFields().size();
    addressColumnCount = ChangeBatch.listAddressColumns(definition).size();
  }

  long getByteCount() {
    return rows.getByteCount();
  }

  /** {@code stored} has the columns of {@link ChangeBatch#listColumns}, and then the operation. */
  void addRows(RowBatch stored) {
    int[] codes = readOperations((LongVector) stored.getColumn(rows.getFields().size()));
    BitSet alwaysNamed = new BitSet();
    alwaysNamed.set(0, rows.getFields().size());
    Arrays.stream(codes).distinct().forEach(code -> alwaysNamed.and(listNamedColumns(code)));
    for (int column = 0; column < rows.getFields().size(); column++) {
      int index = column;
      copyColumn(
          column,
          stored.getColumn(column),
          alwaysNamed.get(column) ? null : row -> isNamed(codes[row], index));
    }
    rows.finishRows(codes.length);
    operations.addAll(codes);
  }

  ChangeBatch build() {
    ChangeBatch.checkSize(rows.getRowCount(), rows.getByteCount());
    return new ChangeBatch(definition, rows, columnSets, operations.build());
  }

  private int[] readOperations(LongVector stored) {
    int[] codes = new int[stored.getSize()];
    for (int row = 0; row < codes.length; row++) {
      checkArgument(!stored.isNull(row), "Change %s has no operation", rows.getRowCount() + row);
      codes[row] = (int) stored.getLong(row);
      checkArgument(
          codes[row] >= ChangeBatch.DELETE && codes[row] < columnSets.size(),
          "The change batch is malformed: operation=%s names no column set",
          codes[row]);
    }
    return codes;
  }

  /** An omitted value becomes null. {@code isNamed} is null if every row names the column. */
  private void copyColumn(int column, ColumnVector values, @Nullable IntPredicate isNamed) {
    Field field = rows.getFields().get(column);
    boolean isNullable = field.nullable() && column >= addressColumnCount;
    // The rules decide whether an upsert may omit the sequence column.
    checkArgument(
        column >= keyColumnCount || isNamed == null,
        ChangeBatchBuilder.MISSING_VALUE_MESSAGE,
        field.name());
    int[] selection = new int[values.getSize()];
    for (int row = 0; row < selection.length; row++) {
      boolean hasValue = isNamed == null || isNamed.test(row);
      selection[row] = hasValue ? row : -1;
      if (hasValue && !isNullable && values.isNull(row)) {
        checkArgument(
            column >= addressColumnCount, ChangeBatchBuilder.MISSING_VALUE_MESSAGE, field.name());
        throw new IllegalArgumentException("Column '%s' cannot be null".formatted(field.name()));
      }
    }
    if (isNamed == null) {
      rows.getColumn(column).appendRange(values, 0, selection.length);
    } else {
      rows.getColumn(column).appendSelection(values, selection, 0, selection.length);
    }
  }

  private boolean isNamed(int operation, int column) {
    return operation == ChangeBatch.DELETE
        ? column < addressColumnCount
        : columnSets.get(operation).columns().get(column);
  }

  private BitSet listNamedColumns(int operation) {
    BitSet columns = new BitSet();
    for (int column = 0; column < rows.getFields().size(); column++) {
      columns.set(column, isNamed(operation, column));
    }
    return columns;
  }
}
