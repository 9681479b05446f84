package io.tablelog.flink.sink.write;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.row.RowDigest;
import io.tablelog.parquet.batch.BatchCodec;
import io.tablelog.parquet.batch.RowBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/**
 * Buffers the changes of one subtask, and sends each to the writer that its key selects. A change
 * is a row with the table's columns, its {@link RowKind}, and the set of the columns that it names.
 * That set also has a bit for each struct member that the change lacks, at the member's field id
 * plus the number of columns.
 */
public final class ChangeRouter {
  private static final int MAX_BATCH_BYTE_COUNT = 1 << 20;

  /** A constant, because only the exchange knows the number of writers. It limits that number. */
  private static final int KEY_GROUP_COUNT = 360;

  private final RowBatch changes;
  private final RowBatch selection;
  private final int columnCount;
  private final int[] keyIndexes;
  private final Consumer<Row> output;
  private final BatchCodec codec = new BatchCodec();

  /** Precedes each encoded batch, and identifies this subtask. */
  private long originId;

  /**
   * Creates the router of one subtask.
   *
   * @param isOrdered whether this subtask gets the changes of each key in their order
   * @param output receives a writer's key group and a serialized batch
   */
  public ChangeRouter(TableDefinition definition, boolean isOrdered, Consumer<Row> output) {
    this.originId = KeyOrigins.createOriginId(isOrdered);
    this.changes = createBatch(definition);
    this.selection = createBatch(definition);
    this.columnCount = definition.getSchema().getFields().size();
    this.keyIndexes = listKeyIndexes(definition);
    this.output = output;
  }

  /** Declares, before the first change, that this subtask sends all changes, in their order. */
  public void markSingleOrigin() {
    originId = KeyOrigins.SINGLE_ORIGIN_ID;
  }

  /** Returns an empty batch of changes. All columns are nullable, because a delete omits values. */
  public static RowBatch createBatch(TableDefinition definition) {
    List<Field> fields = new ArrayList<>();
    for (Field column : definition.getSchema().getFields()) {
      fields.add(new Field(column.id(), column.name(), column.type(), true));
    }
    fields.add(new Field(0, "kind", PrimitiveType.INT, false));
    fields.add(new Field(0, "named_columns", PrimitiveType.BINARY, false));
    return new RowBatch(fields);
  }

  static int[] listKeyIndexes(TableDefinition definition) {
    return definition.getKeyFields().stream()
        .mapToInt(definition.getSchema().getFields()::indexOf)
        .toArray();
  }

  /** Adds a change, whose table columns {@code appendRow} appends before it finishes the row. */
  public void addChange(RowKind kind, byte[] namedColumns, Consumer<RowBatch> appendRow) {
    changes.getColumn(columnCount).appendObject((int) kind.toByteValue());
    changes.getColumn(columnCount + 1).appendObject(namedColumns);
    appendRow.accept(changes);
    if (changes.getByteCount() >= MAX_BATCH_BYTE_COUNT) {
      flushChanges();
    }
  }

  public void flushChanges() {
    Map<Integer, ImmutableIntArray.Builder> indexesByGroup = new HashMap<>();
    for (int index = 0; index < changes.getRowCount(); index++) {
      indexesByGroup
          .computeIfAbsent(
              Math.floorMod(RowDigest.hashColumns(changes, index, keyIndexes), KEY_GROUP_COUNT),
              unused -> ImmutableIntArray.builder())
          .add(index);
    }
    indexesByGroup.forEach((keyGroup, indexes) -> emitChanges(indexes.build().toArray(), keyGroup));
    changes.clearRows();
  }

  private void emitChanges(int[] indexes, int keyGroup) {
    selection.clearRows();
    selection.appendSelection(changes, indexes, 0, indexes.length);
    ByteBuffer encoded = codec.encodeRows(selection);
    byte[] bytes =
        ByteBuffer.allocate(Long.BYTES + encoded.remaining())
            .putLong(originId)
            .put(encoded)
            .array();
    output.accept(Row.of(keyGroup, bytes));
  }
}
