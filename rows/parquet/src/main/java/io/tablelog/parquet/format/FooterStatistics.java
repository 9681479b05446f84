package io.tablelog.parquet.format;

import static io.tablelog.core.file.ColumnStatistics.UNKNOWN_COUNT;
import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Combines the row group statistics of one column, and ignores any that may be wrong. */
final class FooterStatistics {
  /** Null with Parquet libraries before 1.18, such as Spark's. */
  private static final Statistics.@Nullable _Fields NAN_COUNT =
      Statistics._Fields.findByName("nan_count");

  private final FileMetaData metadata;
  private final WriterProfile writer;
  private final ParquetField column;
  private final @Nullable Type type;

  FooterStatistics(FileMetaData metadata, WriterProfile writer, ParquetField column) {
    this.writer = writer;
    this.metadata = metadata;
    this.column = column;
    this.type = ParquetTypes.findScalarType(column.element()).orElse(null);
  }

  ColumnStatistics computeStatistics(int fieldId) {
    long nullCount = 0;
    long nanCount = 0;
    boolean bounded = true;
    List<Value> bounds = new ArrayList<>();
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      if (rowGroup.getNum_rows() == 0) {
        continue;
      }
      Statistics statistics = getChunkStatistics(rowGroup);
      long chunkNullCount = getNullCount(statistics);
      nullCount = addCounts(nullCount, chunkNullCount);
      if (chunkNullCount != rowGroup.getNum_rows()) {
        nanCount = addCounts(nanCount, getNanCount(statistics));
        List<Value> chunkBounds = decodeBounds(statistics);
        bounded &= !chunkBounds.isEmpty();
        bounds.addAll(chunkBounds);
      }
    }
    return bounded && !bounds.isEmpty()
        ? new ColumnStatistics(
            fieldId, nullCount, nanCount, Collections.min(bounds), Collections.max(bounds))
        : new ColumnStatistics(fieldId, nullCount, nanCount, null, null);
  }

  ColumnStatistics decodePageStatistics(int fieldId, ColumnIndex pages, int index) {
    Statistics statistics = new Statistics();
    if (!pages.getNull_pages().get(index)) {
      statistics
          .setMin_value(pages.getMin_values().get(index))
          .setMax_value(pages.getMax_values().get(index));
    }
    List<Value> bounds = decodeBounds(statistics);
    return new ColumnStatistics(
        fieldId,
        pages.isSetNull_counts() ? pages.getNull_counts().get(index) : UNKNOWN_COUNT,
        getNanCount(statistics),
        bounds.isEmpty() ? null : bounds.get(0),
        bounds.isEmpty() ? null : bounds.get(1));
  }

  /** Returns whether an engine that uses the column's bounds may return wrong rows. */
  boolean hasMisleadingBounds() {
    return mayHaveStringPageBounds()
        || metadata.getRow_groups().stream()
            .map(this::getChunkStatistics)
            .anyMatch(
                statistics ->
                    hasWrongOrder(statistics) || mayMisstateFloatingPointExtremes(statistics));
  }

  /**
   * DuckDB 2.0.0 returns nulls for a page that it skips by such bounds, and IS NULL matches them.
   */
  private boolean mayHaveStringPageBounds() {
    return (type == PrimitiveType.STRING || type == PrimitiveType.BINARY)
        && writer.mayWritePageHeaderStatistics();
  }

  private boolean hasWrongOrder(Statistics statistics) {
    return statistics.isSetMin_value()
        ? hasUnreliableDecimalOrder()
        : statistics.isSetMin() && !hasSignedOrder();
  }

  /** Bounds exclude NaN, and a bound of zero has either sign, whichever the values have. */
  private boolean mayMisstateFloatingPointExtremes(Statistics statistics) {
    return type != null
        && type.isFloatingPoint()
        && (getNanCount(statistics) != 0 || decodeBounds(statistics).contains(Value.ofDouble(0)));
  }

  Statistics getChunkStatistics(RowGroup rowGroup) {
    ColumnMetaData chunk = column.getChunk(rowGroup).getMeta_data();
    return chunk != null && chunk.isSetStatistics() ? chunk.getStatistics() : new Statistics();
  }

  private long getNullCount(Statistics statistics) {
    if (!column.isNullable()) {
      return 0;
    }
    return statistics.isSetNull_count() ? statistics.getNull_count() : UNKNOWN_COUNT;
  }

  long getNanCount(Statistics statistics) {
    if (type != null && !type.isFloatingPoint()) {
      return 0;
    }
    return NAN_COUNT != null && statistics.isSet(NAN_COUNT)
        ? (Long) statistics.getFieldValue(NAN_COUNT)
        : UNKNOWN_COUNT;
  }

  private static long addCounts(long left, long right) {
    return left < 0 || right < 0 ? UNKNOWN_COUNT : left + right;
  }

  /** Returns the lower and the upper bound, or nothing. */
  List<Value> decodeBounds(Statistics statistics) {
    Value lower = null;
    Value upper = null;
    if (hasUnreliableDecimalOrder()) {
      return List.of();
    }
    if (statistics.isSetMin_value() && statistics.isSetMax_value() && hasKnownOrder()) {
      lower = decodeValue(statistics.getMin_value());
      upper = decodeValue(statistics.getMax_value());
    } else if (statistics.isSetMin() && statistics.isSetMax() && hasSignedOrder()) {
      lower = decodeValue(statistics.getMin());
      upper = decodeValue(statistics.getMax());
    }
    boolean valid = lower != null && upper != null && lower.compareTo(upper) <= 0;
    return valid ? List.of(requireNonNull(lower), requireNonNull(upper)) : List.of();
  }

  boolean hasUnreliableDecimalOrder() {
    return type instanceof DecimalType && isByteArray() && !writer.comparesDecimalsNumerically();
  }

  private boolean isByteArray() {
    return column.element().getType().name().endsWith("BYTE_ARRAY");
  }

  private boolean hasKnownOrder() {
    return column.leafIndex() < metadata.getColumn_ordersSize()
        ? metadata.getColumn_orders().get(column.leafIndex()).getSetField() != null
        : hasSignedOrder();
  }

  /** Returns whether the signed comparison of old writers is the column's true order. */
  private boolean hasSignedOrder() {
    return !ParquetTypes.isUnsigned(column.element()) && !isByteArray();
  }

  @Nullable Value decodeValue(byte[] bytes) {
    if (type == null) {
      return null;
    }
    SchemaElement element = column.element();
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return switch (element.getType()) {
      case BOOLEAN -> bytes.length == 1 ? Value.ofLong(bytes[0] & 1) : null;
      case INT32 ->
          bytes.length != Integer.BYTES
              ? null
              : Value.ofLong(
                  ParquetTypes.isUnsigned(element)
                      ? Integer.toUnsignedLong(buffer.getInt())
                      : buffer.getInt());
      case INT64 ->
          bytes.length != Long.BYTES
              ? null
              : Value.ofBigInteger(
                  BigInteger.valueOf(buffer.getLong())
                      .multiply(BigInteger.valueOf(ParquetTypes.getMicrosPerUnit(element))));
      case FLOAT -> bytes.length == Float.BYTES ? encodeUnlessNan(buffer.getFloat()) : null;
      case DOUBLE -> bytes.length == Double.BYTES ? encodeUnlessNan(buffer.getDouble()) : null;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          type instanceof DecimalType ? decodeDecimal(bytes) : Value.fromBytes(bytes);
      // The format defines no order for INT96.
      case INT96 -> null;
    };
  }

  private static @Nullable Value decodeDecimal(byte[] bytes) {
    return bytes.length == 0 || bytes.length > 32
        ? null
        : Value.ofBigInteger(new BigInteger(bytes));
  }

  private static @Nullable Value encodeUnlessNan(double value) {
    return Double.isNaN(value) ? null : Value.ofDouble(value);
  }
}
