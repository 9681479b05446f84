package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.jobs.StreamSchemas;
import io.tablelog.parquet.batch.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An ordered list of upserts and deletes by primary key, which commits atomically. Immutable.
 *
 * <p>It identifies columns by field id, so it stays valid when a column is added, renamed or
 * widened. A column or a struct member that is added later keeps its stored values. It is refused
 * if a column that it names is dropped, or if the key or the sequence column changes.
 */
public final class ChangeBatch {
  /** The limit on the changes of one batch. */
  public static final int MAX_CHANGE_COUNT = 5_000_000;

  /** The limit on the uncompressed values of one batch. */
  public static final long MAX_BYTE_COUNT = 512L << 20;

  /** Takes the place of an index into {@link #columnSets}. */
  static final int DELETE = -1;

  private final TableDefinition definition;

  /** The columns in the order of {@link #listColumns}. An omitted value is null. */
  private final RowBatch rows;

  /** The distinct sets of fields that upserts name. */
  private final List<NamedFields> columnSets;

  /** For each change, {@link #DELETE} or an index into {@link #columnSets}. */
  private final ImmutableIntArray operations;

  private final long byteCount;

  ChangeBatch(
      TableDefinition definition,
      RowBatch rows,
      List<NamedFields> columnSets,
      ImmutableIntArray operations) {
    this.definition = definition;
    this.rows = rows;
    this.columnSets = columnSets;
    this.operations = operations;
    this.byteCount = rows.getByteCount();
  }

  /**
   * Starts a batch for a table with {@code definition}.
   *
   * @throws IllegalArgumentException if the table has no primary key
   */
  public static ChangeBatchBuilder builder(TableDefinition definition) {
    return new ChangeBatchBuilder(definition);
  }

  /** Decodes the result of {@link #toBytes}, or throws {@link IllegalArgumentException}. */
  public static ChangeBatch fromBytes(byte[] bytes) {
    return ChangeBatchCodec.decodeBatch(bytes, null);
  }

  /** Returns a compressed encoding, which includes the definition that the batch was built for. */
  public byte[] toBytes() {
    return ChangeBatchCodec.encodeBatch(this);
  }

  /** Throws {@link IllegalArgumentException} if a batch of this size would exceed a limit. */
  public static void checkSize(long changeCount, long byteCount) {
    checkArgument(
        changeCount <= MAX_CHANGE_COUNT && byteCount <= MAX_BYTE_COUNT,
        "A change batch is limited to %s changes and %s MiB of uncompressed values; split it, or use a merge",
        MAX_CHANGE_COUNT,
        MAX_BYTE_COUNT >> 20);
  }

  public int getChangeCount() {
    return rows.getRowCount();
  }

  /** Returns the approximate size of the values in memory. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the key columns, any sequence column, and then the table's other columns. */
  static List<Field> listColumns(TableDefinition definition) {
    return Stream.concat(
            listAddressColumns(definition).stream(), definition.getSchema().getFields().stream())
        .distinct()
        .toList();
  }

  /** Returns the columns that every change has: those of the key, and any sequence column. */
  static List<Field> listAddressColumns(TableDefinition definition) {
    PrimaryKey key =
        definition
            .findPrimaryKey()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "The table has no primary key; declare one with 'alter --primary-key' or SchemaChange.setPrimaryKey, or use a merge"));
    return Stream.concat(
            definition.getKeyFields().stream(),
            key.findSequenceField(definition.getSchema()).stream())
        .toList();
  }

  TableDefinition getDefinition() {
    return definition;
  }

  RowBatch getRows() {
    return rows;
  }

  List<NamedFields> getColumnSets() {
    return columnSets;
  }

  int getOperation(int changeIndex) {
    return operations.get(changeIndex);
  }

  /**
   * Returns the same changes with the columns of {@code current}.
   *
   * @throws IllegalArgumentException if they would have another meaning there
   */
  ChangeBatch bindToDefinition(TableDefinition current) {
    checkArgument(
        current
            .findPrimaryKey()
            .filter(definition.findPrimaryKey().orElseThrow()::hasColumnsOf)
            .isPresent(),
        "The table's primary key or sequence column differs from the one that the change batch was built for");
    if (current.getSchema().equals(definition.getSchema())) {
      return this;
    }
    BitSet namedColumns = new BitSet();
    namedColumns.set(0, listAddressColumns(definition).size());
    columnSets.forEach(named -> namedColumns.or(named.columns()));
    Schema named = new Schema(namedColumns.stream().mapToObj(rows.getFields()::get).toList());
    Optional<Field> replaced =
        StreamSchemas.findReplacedField(named, current.getSchema())
            .or(
                () ->
                    named.getFieldsById().values().stream()
                        .filter(field -> !hasEvolvedFrom(current, field))
                        .findFirst());
    checkArgument(
        replaced.isEmpty(),
        "Field '%s' was dropped or replaced after the change batch was built",
        replaced.map(Field::name).orElse(""));
    return ChangeBatchCodec.decodeBatch(toBytes(), current);
  }

  /** In another table, or one that was created again, a field id may denote an unrelated field. */
  private static boolean hasEvolvedFrom(TableDefinition current, Field field) {
    Type type = current.getSchema().getField(field.id()).type();
    return current
            .findFirstFieldId(current.getSchema().getParentId(field.id()), field.name())
            .isPresent()
        && (type.isNested()
            ? type.getClass() == field.type().getClass()
            : type.equals(field.type()) || field.type().canWidenTo(type));
  }
}
