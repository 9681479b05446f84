package io.tablelog.flink.row;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.ValueRules;
import java.util.List;
import org.apache.flink.table.connector.sink.DynamicTableSink.DataStructureConverter;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of Flink SQL into batches. A value that its column stores in the same form is
 * copied directly. Any other one passes through its Java object and {@link RowConverter}.
 */
public final class RowDataConverter {
  /** By column of the table; null if the SQL schema omits it. */
  private final @Nullable SqlField[] sources;

  /** How a value is copied without an object. A switch on this is faster than a lambda for each. */
  private enum DirectCopy {
    NONE,
    INT,
    LONG,
    DOUBLE,
    DECIMAL,
    TIMESTAMP,
    STRING
  }

  private record SqlField(
      int index,
      LogicalType type,
      DirectCopy copy,
      int precision,
      RowData.FieldGetter getter,
      DataStructureConverter converter) {}

  /** Takes a type that {@code SqlSchemaChecks} accepts, and an open converter for each field. */
  public RowDataConverter(
      List<Field> columns, RowType rowType, List<DataStructureConverter> converters) {
    sources = new SqlField[columns.size()];
    FieldMatching.matchNames(
        columns,
        rowType.getFieldNames(),
        (name, columnIndex) -> {
          int index = rowType.getFieldIndex(name);
          LogicalType sqlType = rowType.getTypeAt(index);
          DirectCopy copy = chooseCopy(sqlType, columns.get(columnIndex).type());
          int precision =
              copy == DirectCopy.DECIMAL || copy == DirectCopy.TIMESTAMP
                  ? LogicalTypeChecks.getPrecision(sqlType)
                  : 0;
          sources[columnIndex] =
              new SqlField(
                  index,
                  sqlType,
                  copy,
                  precision,
                  RowData.createFieldGetter(sqlType, index),
                  converters.get(index));
        });
  }

  /** Throws {@link IllegalArgumentException} if the table cannot hold {@code row} exactly. */
  public void appendRow(RowBatch batch, RowData row) {
    for (int index = 0; index < sources.length; index++) {
      SqlField source = sources[index];
      ColumnVector target = batch.getColumn(index);
      if (source == null || row.isNullAt(source.index())) {
        target.appendObject(RowConverter.convertValue(batch.getFields().get(index), null));
      } else if (!tryCopyValue(row, source, target)) {
        target.appendObject(convertValue(batch.getFields().get(index), source, row));
      }
    }
    batch.finishRows(1);
  }

  private static @Nullable Object convertValue(Field column, SqlField source, RowData row) {
    Object value = source.getter().getFieldOrNull(row);
    try {
      SqlValueChecks.checkValue(source.type(), value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Cannot write column '%s': %s".formatted(column, e.getMessage()), e);
    }
    return RowConverter.convertValue(column, source.converter().toExternal(value));
  }

  private static DirectCopy chooseCopy(LogicalType sqlType, Type type) {
    return switch (sqlType.getTypeRoot()) {
      case DATE -> DirectCopy.INT;
      case INTEGER ->
          type == PrimitiveType.INT || type == PrimitiveType.BIGINT
              ? DirectCopy.INT
              : DirectCopy.NONE;
      case BIGINT -> type == PrimitiveType.BIGINT ? DirectCopy.LONG : DirectCopy.NONE;
      case DOUBLE -> type == PrimitiveType.DOUBLE ? DirectCopy.DOUBLE : DirectCopy.NONE;
      case DECIMAL ->
          type instanceof DecimalType decimal
                  && ColumnVector.createVector(type) instanceof LongVector
                  && LogicalTypeChecks.getScale(sqlType) == decimal.scale()
                  && LogicalTypeChecks.getPrecision(sqlType) <= decimal.precision()
              ? DirectCopy.DECIMAL
              : DirectCopy.NONE;
      case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> DirectCopy.TIMESTAMP;
      case CHAR, VARCHAR -> DirectCopy.STRING;
      default -> DirectCopy.NONE;
    };
  }

  private static boolean tryCopyValue(RowData row, SqlField source, ColumnVector target) {
    int index = source.index();
    switch (source.copy()) {
      case NONE -> {
        return false;
      }
      case INT -> ((LongVector) target).appendLong(row.getInt(index));
      case LONG -> ((LongVector) target).appendLong(row.getLong(index));
      case DOUBLE -> ((LongVector) target).appendDouble(row.getDouble(index));
      case DECIMAL -> {
        return tryCopyDecimal(row, source, (LongVector) target);
      }
      case TIMESTAMP -> {
        return tryCopyTimestamp(row.getTimestamp(index, source.precision()), (LongVector) target);
      }
      case STRING -> {
        return tryCopyString((BinaryStringData) row.getString(index), (BinaryVector) target);
      }
    }
    return true;
  }

  private static boolean tryCopyDecimal(RowData row, SqlField source, LongVector target) {
    DecimalType type = (DecimalType) target.getType();
    // A generic row ignores these arguments, and a function such as ROUND may return another scale.
    DecimalData value = row.getDecimal(source.index(), source.precision(), type.scale());
    if (value.scale() != type.scale() || value.precision() > type.precision()) {
      return false;
    }
    target.appendLong(value.toUnscaledLong());
    return true;
  }

  private static boolean tryCopyTimestamp(TimestampData time, LongVector target) {
    if (!ValueRules.isCommonTimestamp(time.getMillisecond() / 1000, time.getNanoOfMillisecond())) {
      return false;
    }
    target.appendLong(time.getMillisecond() * 1000 + time.getNanoOfMillisecond() / 1000);
    return true;
  }

  private static boolean tryCopyString(BinaryStringData text, BinaryVector target) {
    // Flink encodes an unpaired surrogate as '?', but keeps the Java string beside those bytes.
    if (text.getJavaObject() != null) {
      return false;
    }
    byte[] bytes = text.toBytes();
    target.appendBytes(bytes, 0, bytes.length);
    return true;
  }
}
