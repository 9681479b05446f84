package io.tablelog.jobs.markers;

import com.google.common.collect.Maps;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes delete markers to {@link MarkerFiles}. A marker is a valid row of the table, so that every
 * reader can open its file: a required column outside the key has a placeholder.
 */
public final class MarkerWriter implements AutoCloseable {
  private final TableWriter writer;
  private final RowBatch placeholders;
  private final int keyColumnCount;
  private final RowBatch digests = new RowBatch(KeyDigests.COLUMNS.subList(0, 1));

  /** For each column of the table, its index among the key and sequence columns, or -1. */
  private final int[] addressIndexes;

  private MarkerWriter(
      TableWriter writer, Map<Field, Object> constants, List<Field> addressColumns) {
    this.writer = writer;
    List<Field> columns = writer.getColumns();
    placeholders = new RowBatch(columns);
    placeholders.appendRow(
        columns.stream()
            .map(
                column ->
                    constants.containsKey(column)
                        ? constants.get(column)
                        : createPlaceholder(column))
            .toArray());
    keyColumnCount = addressColumns.size() - 1;
    // A lineage column has another name if the table has a column of its name.
    List<Integer> addressIds = addressColumns.stream().map(Field::id).toList();
    addressIndexes = columns.stream().mapToInt(column -> addressIds.indexOf(column.id())).toArray();
  }

  public static MarkerWriter createForKeys(
      TableDefinition definition,
      ObjectStore store,
      FileAllocator allocator,
      WriterOptions options) {
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    return new MarkerWriter(
        new TableWriter(
            definition,
            store,
            () -> MarkerFiles.derivePath(allocator.allocatePath(), key),
            options),
        Map.of(),
        listMarkerColumns(definition));
  }

  /** Returns a writer for {@link #writeDigest}. */
  public static MarkerWriter createForDigests(
      TableDefinition definition, ObjectStore store, FileAllocator allocator) {
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    return createForDigests(
        definition, store, () -> MarkerFiles.deriveDigestPath(allocator.allocatePath(), key));
  }

  static MarkerWriter createForDigests(
      TableDefinition definition, ObjectStore store, Supplier<String> allocatePath) {
    return new MarkerWriter(
        new TableWriter(definition, store, allocatePath, WriterOptions.DEFAULT.withLineage(true)),
        Maps.toMap(listMarkerColumns(definition), column -> createZero(column.type())),
        KeyDigests.COLUMNS);
  }

  /** Returns the key columns, and then the sequence column, which the table must have. */
  public static List<Field> listMarkerColumns(TableDefinition definition) {
    PrimaryKey key = definition.findPrimaryKey().orElseThrow();
    return Stream.concat(
            definition.getKeyFields().stream(),
            Stream.of(key.findSequenceField(definition.getSchema()).orElseThrow()))
        .toList();
  }

  /** Matches the rows of {@link #createForDigests}, whose key and sequence columns are all zero. */
  public static Predicate matchDigestFiles(TableDefinition definition) {
    return Predicates.and(
        listMarkerColumns(definition).stream()
            .map(
                column ->
                    Predicates.equal(
                        column.name(), Value.of(column.type(), createZero(column.type()))))
            .toList());
  }

  /** Returns the number of partitions that have got markers. */
  public int getPartitionCount() {
    return writer.getPartitionCount();
  }

  /** Writes a marker with a digest of {@link KeyDigests}. */
  public void writeDigest(long digest, long sequence) {
    digests.clearRows();
    ((LongVector) digests.getColumn(0)).appendLong(digest);
    digests.finishRows(1);
    writeMarker(digests, 0, sequence);
  }

  /** Writes a marker for the key in the first columns of {@code keys}. */
  public void writeMarker(RowBatch keys, int rowIndex, long sequence) {
    writer.writeRow(
        keys,
        (output, keyColumns) -> {
          for (int column = 0; column < addressIndexes.length; column++) {
            if (addressIndexes[column] < 0) {
              output.getColumn(column).appendValue(placeholders.getColumn(column), 0);
            } else if (addressIndexes[column] < keyColumnCount) {
              output
                  .getColumn(column)
                  .appendValue(keyColumns.getColumn(addressIndexes[column]), rowIndex);
            } else {
              ((LongVector) output.getColumn(column)).appendLong(sequence);
            }
          }
          output.finishRows(1);
        });
  }

  /** Uploads the files, and returns them with vectors that the caller must still upload. */
  public List<DataFile> finishFiles(DeletionVectorWriter vectors, long deletionTimeMs) {
    return writer.finishFiles().stream()
        .map(
            file ->
                file.withDeletionVector(
                    vectors.addVector(
                        file,
                        RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()),
                        deletionTimeMs)))
        .toList();
  }

  @Override
  public void close() {
    writer.close();
  }

  private static @Nullable Object createPlaceholder(Field field) {
    return field.nullable() ? null : createZero(field.type());
  }

  private static Object createZero(Type type) {
    if (type instanceof StructType struct) {
      return struct.fields().stream().map(MarkerWriter::createPlaceholder).toList();
    } else if (type.isNested()) {
      return type instanceof MapType ? Map.of() : List.of();
    } else if (type instanceof DecimalType decimal) {
      return BigDecimal.ZERO.setScale(decimal.scale());
    } else if (type == PrimitiveType.STRING || type == PrimitiveType.BINARY) {
      return Value.ofString("").toObject(type);
    }
    return (type.isFloatingPoint() ? Value.ofDouble(0) : Value.ofLong(0)).toObject(type);
  }
}
