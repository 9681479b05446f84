package io.tablelog.spark.upsert;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.OperationCodes;
import io.tablelog.spark.convert.InternalRows;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InterpretedOrdering;
import org.apache.spark.sql.catalyst.expressions.SortOrder$;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Turns unordered changes into an ordered batch. All upserts of a write name the same columns, so
 * the last change of a key and its last delete determine the result, unless the write sets sequence
 * groups.
 */
public final class ChangeReducer {
  private final ChangeLayout layout;
  private final StructType rowType;
  private final UnsafeProjection keyProjection;
  private final Comparator<InternalRow> changeOrder;
  private final List<Integer> orderOrdinals;
  private final List<Integer> allOrdinals;
  private final Map<UnsafeRow, KeyChanges> changesByKey = new LinkedHashMap<>();

  /** Null unless the write sets a sequence group. */
  private final @Nullable GroupedChanges groups;

  private static final class KeyChanges {
    /** All upserts, if the write sets a sequence group. */
    final List<InternalRow> upserts = new ArrayList<>(0);

    InternalRow last;
    boolean endsWithDelete;
    @Nullable InternalRow lastDelete;

    /** Whether a different change has the order values of {@link #last}. */
    boolean isAmbiguous;

    KeyChanges(InternalRow last, boolean endsWithDelete) {
      this.last = last;
      this.endsWithDelete = endsWithDelete;
    }
  }

  ChangeReducer(ChangeLayout layout) {
    this.layout = layout;
    rowType = layout.getRowType();
    orderOrdinals = layout.listOrderOrdinals();
    allOrdinals = IntStream.range(0, layout.columns().size()).boxed().toList();
    keyProjection =
        UnsafeProjection.create(
            Seqs.collect(layout.listKeyOrdinals().stream().map(this::createReference)));
    changeOrder = createOrder(orderOrdinals);
    groups =
        layout.listWrittenGroups().isEmpty()
            ? null
            : new GroupedChanges(
                layout,
                this::createOrder,
                ordinals -> (first, second) -> hasSameValues(first, second, ordinals));
  }

  private Comparator<InternalRow> createOrder(List<Integer> ordinals) {
    return new InterpretedOrdering(
        Seqs.collect(
            ordinals.stream()
                .map(
                    ordinal ->
                        SortOrder$.MODULE$.apply(
                            createReference(ordinal), Ascending$.MODULE$, Seqs.of()))));
  }

  /** Reads {@code chunks} in this process, and returns their batch. */
  public static ChangeBatch collectBatch(
      ChangeLayout layout, ObjectStore store, List<ChangeChunk> chunks) {
    var reads =
        chunks.stream().map(chunk -> chunk.readRows(store, layout.getFieldCount())).toList();
    ChangeReducer reducer = new ChangeReducer(layout);
    reads.forEach(read -> Transfers.awaitResult(read).forEachRemaining(reducer::addChange));
    return reducer.buildBatch();
  }

  void addChange(InternalRow row) {
    for (int ordinal : orderOrdinals) {
      checkArgument(
          !row.isNullAt(ordinal),
          "Every change needs a value for the sequence or order column '%s'",
          ordinal < layout.columns().size()
              ? layout.columns().get(ordinal).name()
              : layout.orderColumn().name());
    }
    int operation = layout.getOperationOrdinal();
    boolean isDelete =
        !row.isNullAt(operation)
            && OperationCodes.isDelete(layout.operationColumn(), row.getUTF8String(operation));
    UnsafeRow key = keyProjection.apply(row);
    KeyChanges changes = changesByKey.get(key);
    if (changes == null) {
      changes = new KeyChanges(row.copy(), isDelete);
      changesByKey.put(key.copy(), changes);
    } else {
      int comparison = changeOrder.compare(row, changes.last);
      if (comparison > 0) {
        changes.last = row.copy();
        changes.endsWithDelete = isDelete;
        changes.isAmbiguous = false;
      } else if (comparison == 0) {
        changes.isAmbiguous |=
            isDelete != changes.endsWithDelete
                || (!isDelete && groups == null && !hasSameValues(row, changes.last, allOrdinals));
      }
    }
    if (!isDelete && groups != null) {
      changes.upserts.add(row.copy());
    }
    if (isDelete
        && (changes.lastDelete == null || changeOrder.compare(row, changes.lastDelete) > 0)) {
      changes.lastDelete = row.copy();
    }
  }

  /** Throws {@link IllegalArgumentException} if a key has no single last change. */
  ChangeBatch buildBatch() {
    List<Field> tableColumns = layout.definition().getSchema().getFields();
    int[] tableIndexes = layout.columns().stream().mapToInt(tableColumns::indexOf).toArray();
    BitSet namedColumns = new BitSet();
    Arrays.stream(tableIndexes).forEach(namedColumns::set);
    RowBatch values = new RowBatch(layout.columns());
    Function<InternalRow, @Nullable Object[]> convertRow =
        row -> {
          values.clearRows();
          InternalRows.appendRow(values, row);
          @Nullable Object[] objects = new Object[tableColumns.size()];
          for (int column = 0; column < tableIndexes.length; column++) {
            objects[tableIndexes[column]] = values.getColumn(column).getObject(0);
          }
          return objects;
        };
    ChangeBatchBuilder builder = ChangeBatch.builder(layout.definition());
    if (layout.allowsIgnoredChanges()) {
      builder.allowIgnoredChanges();
    }
    for (KeyChanges changes : Iterables.consumingIterable(changesByKey.values())) {
      List<InternalRow> upserts = listLastUpserts(changes);
      if (changes.isAmbiguous || (groups != null && groups.isAmbiguous(upserts))) {
        throw createAmbiguityError(convertRow.apply(changes.last));
      }
      if (changes.lastDelete != null) {
        builder.addDelete(convertRow.apply(changes.lastDelete));
      }
      upserts.forEach(row -> builder.addUpsert(convertRow.apply(row), namedColumns));
    }
    return builder.build();
  }

  /** Returns, in order, the upserts that can affect the key's row. */
  private List<InternalRow> listLastUpserts(KeyChanges changes) {
    if (changes.endsWithDelete) {
      return List.of();
    }
    InternalRow delete = changes.lastDelete;
    return groups == null
        ? List.of(changes.last)
        : groups.sortUpserts(
            changes.upserts.stream()
                .filter(row -> delete == null || changeOrder.compare(row, delete) > 0)
                .toList());
  }

  private boolean hasSameValues(InternalRow first, InternalRow second, List<Integer> ordinals) {
    if (first.equals(second)) {
      return true;
    }
    RowBatch values = new RowBatch(layout.columns());
    InternalRows.appendRow(values, first);
    InternalRows.appendRow(values, second);
    return ordinals.stream()
        .map(values::getColumn)
        .allMatch(column -> Objects.deepEquals(column.getObject(0), column.getObject(1)));
  }

  private IllegalArgumentException createAmbiguityError(@Nullable Object[] row) {
    List<Field> tableColumns = layout.definition().getSchema().getFields();
    Object[] key =
        layout.definition().getKeyFields().stream()
            .map(field -> row[tableColumns.indexOf(field)])
            .toArray();
    return new IllegalArgumentException(
        "The batch has different changes of the key %s, and no sequence or order column decides which is the last. Set the option order-column to a column that orders them, such as an offset, or keep one row for each key"
            .formatted(Ascii.truncate(Arrays.deepToString(key), 200, "...")));
  }

  private Expression createReference(int ordinal) {
    return new BoundReference(ordinal, rowType.apply(ordinal).dataType(), true);
  }
}
