package io.tablelog.data.change;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;
import static java.util.stream.Collectors.joining;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.staging.InputRows;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceSink;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A merge that gives matched rows the columns that the input has, and inserts the other rows. */
@SuppressWarnings("serial")
final class Upsert extends LocalStatement implements Source {
  private static final int MIN_SPLIT_ROW_COUNT = 20_000;

  private final List<Field> keyFields;

  /** The input's columns, keys first, and the table's other columns. */
  private final List<Field> sourceFields;

  private final List<Field> keptFields;
  private final int[] sourceIndexes;
  private final int[] keptIndexes;
  private final QueryFile sourceFile;
  private final PartialStructs partialStructs;
  private final Optional<String> insertRefusal;

  /** The input's columns that lack a struct member, which a matched row keeps. */
  private final List<Field> partialFields;

  Upsert(
      Session session,
      Table table,
      TableDefinition definition,
      RowSource source,
      List<String> keyColumns) {
    super(session, table, definition);
    List<Field> fields = definition.getSchema().getFields();
    keyFields = keyColumns.stream().map(definition.getSchema()::getField).distinct().toList();
    checkArgument(!keyFields.isEmpty(), "A merge requires at least one key column");
    for (Field key : keyFields) {
      checkArgument(!key.type().isNested(), "Key column '%s' has a nested type", key.name());
    }
    InputRows input = new InputRows(session, definition, source, /* allowsOmissions= */ true);
    insertRefusal = input.findInsertRefusal();
    Set<Field> presentFields = input.getPresentFields();
    for (Field key : keyFields) {
      checkArgument(presentFields.contains(key), "The input lacks key column '%s'", key.name());
    }
    sourceFields =
        Stream.concat(keyFields.stream(), fields.stream().filter(presentFields::contains))
            .distinct()
            .toList();
    keptFields = fields.stream().filter(field -> !presentFields.contains(field)).toList();
    sourceIndexes = sourceFields.stream().mapToInt(fields::indexOf).toArray();
    keptIndexes = keptFields.stream().mapToInt(fields::indexOf).toArray();
    partialStructs = new PartialStructs(sourceFields, input.listMemberUsages());
    partialFields = partialStructs.getColumns();
    sourceFile =
        input.consumeQuery(
            query ->
                QueryFile.writeFile(
                    this,
                    "SELECT %s FROM (%s)".formatted(Sql.joinNames(sourceFields), query),
                    sourceFields));
    checkKeysAreDistinct();
  }

  private void checkKeysAreDistinct() {
    List<String> duplicates =
        session.queryTexts(
            "SELECT CAST(struct_pack(%1$s) AS VARCHAR) FROM read_parquet(%2$s, hive_partitioning = false) WHERE %3$s GROUP BY %1$s HAVING count(*) > 1 LIMIT 1"
                .formatted(
                    Sql.joinNames(keyFields),
                    Sql.formatPaths(List.of(sourceFile.path())),
                    keyFields.stream()
                        .map(key -> quoteName(key.name()) + " IS NOT NULL")
                        .collect(joining(" AND "))));
    checkArgument(
        duplicates.isEmpty(),
        "The input has more than one row with the key %s",
        String.join("", duplicates));
  }

  @Override
  public Optional<Source> findSource() {
    return Optional.of(this);
  }

  @Override
  public Selection getSelection() {
    return Selection.NONE;
  }

  @Override
  public List<Field> getKeyFields() {
    return keyFields;
  }

  @Override
  public Predicate getTargetPredicate() {
    return Predicates.alwaysTrue();
  }

  @Override
  public boolean insertsRows() {
    return true;
  }

  @Override
  public int getSplitCount() {
    return (int)
        Math.min(
            getExecution().getParallelism(), 1 + sourceFile.getRowCount() / MIN_SPLIT_ROW_COUNT);
  }

  @Override
  public <T extends Serializable> List<T> scanRows(SourceSink.Factory<T> sinkFactory) {
    long rowCount = sourceFile.getRowCount();
    int splitCount = getSplitCount();
    List<SerializableSupplier<T>> tasks = new ArrayList<>();
    for (int split = 0; split < splitCount; split++) {
      RoaringBitmap positions =
          RoaringBitmap.bitmapOfRange(
              rowCount * split / splitCount, rowCount * (split + 1) / splitCount);
      tasks.add(() -> scanSplit(positions, sinkFactory.createSink()));
    }
    return getExecution().runTasks("Reading the input", tasks);
  }

  private <T extends Serializable> T scanSplit(RoaringBitmap positions, SourceSink<T> sink) {
    DataFileReader reader = sourceFile.file().openRows(sourceFields, positions);
    RowCodec codec = new RowCodec();
    @Nullable Value[] key = new Value[keyFields.size()];
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (readKey(batch, row, key)) {
          sink.addRow(KeyHashes.hashValues(keyFields, key), key, codec.encodeRow(batch, row));
        } else {
          sink.addUnmatchableRow(codec.encodeRow(batch, row));
        }
      }
    }
    return sink.finishSplit();
  }

  /** Fills {@code key}, unless one of its values is null. */
  private static boolean readKey(RowBatch batch, int row, @Nullable Value[] key) {
    for (int column = 0; column < key.length; column++) {
      if (batch.getColumn(column).isNull(row)) {
        return false;
      }
      key[column] = ((ScalarVector) batch.getColumn(column)).getValue(row);
    }
    return true;
  }

  @Override
  public void scanKeys(TargetFile file, RoaringBitmap positions, RowEngine.KeyConsumer consumer) {
    KeyHashes.scanColumns(file, keyFields, positions, consumer);
  }

  @Override
  public RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions) {
    return new RoaringBitmap();
  }

  @Override
  public TargetCursor openCursor(TargetFile file, RoaringBitmap positions) {
    return new UpsertCursor(
        new BatchCursor(
            file,
            Stream.of(keptFields, keyFields, partialFields).flatMap(List::stream).toList(),
            positions));
  }

  @Override
  public RowEngine.InsertEvaluator createInsertEvaluator() {
    Optional<Field> required = keptFields.stream().filter(field -> !field.nullable()).findFirst();
    return (sourceRow, output) -> {
      if (required.isPresent()) {
        throw new IllegalArgumentException(
            "Cannot insert the row with the key %s: required column '%s' is missing"
                .formatted(decodeKey(sourceRow), required.get().name()));
      }
      if (insertRefusal.isPresent()) {
        throw new IllegalArgumentException(insertRefusal.get());
      }
      appendSourceValues(sourceRow, output);
      for (int index : keptIndexes) {
        output.getColumn(index).appendNull();
      }
      return true;
    };
  }

  private List<@Nullable Object> decodeKey(byte[] sourceRow) {
    ByteBuffer values = ByteBuffer.wrap(sourceRow);
    List<@Nullable Object> key = new ArrayList<>();
    for (Field field : keyFields) {
      ColumnVector value = ColumnVector.createVector(field.type());
      RowCodec.decodeValue(values, value);
      key.add(value.getObject(0));
    }
    return key;
  }

  private void appendSourceValues(byte[] sourceRow, RowBatch output) {
    ByteBuffer values = ByteBuffer.wrap(sourceRow);
    for (int index : sourceIndexes) {
      RowCodec.decodeValue(values, output.getColumn(index));
    }
  }

  private final class UpsertCursor implements TargetCursor {
    /** Has the kept columns, the keys, and then the partial structs. */
    private final BatchCursor target;

    /** For each source column, its index among the partial structs, or -1. */
    private final int[] partialIndexes =
        sourceFields.stream().mapToInt(partialFields::indexOf).toArray();

    private final List<ScalarVector> sourceKey =
        keyFields.stream().map(field -> ScalarVector.createVector(field.type())).toList();

    UpsertCursor(BatchCursor target) {
      this.target = target;
    }

    @Override
    public void advanceRow() {
      target.advanceRow();
    }

    @Override
    public boolean matchesRow(byte[] sourceRow) {
      ByteBuffer values = ByteBuffer.wrap(sourceRow);
      for (int index = 0; index < sourceKey.size(); index++) {
        ScalarVector sourceValue = sourceKey.get(index);
        sourceValue.clearValues();
        RowCodec.decodeValue(values, sourceValue);
        ScalarVector targetValues = (ScalarVector) target.getColumn(keptIndexes.length + index);
        if (sourceValue.isNull(0)
            || targetValues.isNull(target.getRowIndex())
            || sourceValue.compareValues(0, targetValues, target.getRowIndex()) != 0) {
          return false;
        }
      }
      return true;
    }

    @Override
    public Action evaluateClauses(List<byte[]> matchingSourceRows, RowBatch output) {
      ByteBuffer values = ByteBuffer.wrap(matchingSourceRows.get(0));
      for (int index = 0; index < sourceIndexes.length; index++) {
        ColumnVector column = output.getColumn(sourceIndexes[index]);
        if (partialIndexes[index] < 0) {
          RowCodec.decodeValue(values, column);
        } else {
          column.appendObject(mergeStruct(values, partialIndexes[index]));
        }
      }
      target.copyValues(output, keptIndexes);
      return Action.UPDATE;
    }

    private @Nullable Object mergeStruct(ByteBuffer values, int partialIndex) {
      Field field = partialFields.get(partialIndex);
      ColumnVector source = ColumnVector.createVector(field.type());
      RowCodec.decodeValue(values, source);
      ColumnVector stored = target.getColumn(keptFields.size() + keyFields.size() + partialIndex);
      return partialStructs.mergeValues(
          field, source.getObject(0), stored.getObject(target.getRowIndex()));
    }
  }
}
