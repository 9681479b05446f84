package io.tablelog.spark.convert;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.jspecify.annotations.Nullable;

/** Copies Spark's internal rows into batches. */
public final class InternalRows {
  private InternalRows() {}

  /** Appends {@code row}, whose first columns have the types of {@code batch}. */
  public static void appendRow(RowBatch batch, InternalRow row) {
    for (int ordinal = 0; ordinal < batch.getFields().size(); ordinal++) {
      appendColumn(batch, ordinal, row, ordinal);
    }
    batch.finishRows(1);
  }

  /** Appends the value at {@code ordinal} of {@code row} to one column of {@code batch}. */
  public static void appendColumn(RowBatch batch, int columnIndex, InternalRow row, int ordinal) {
    try {
      appendValue(batch.getColumn(columnIndex), row, ordinal);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Cannot write column '%s': %s"
              .formatted(batch.getFields().get(columnIndex).name(), e.getMessage()),
          e);
    }
  }

  /** Appends the value at {@code ordinal} of a row or an array. */
  public static void appendValue(ColumnVector target, SpecializedGetters source, int ordinal) {
    if (source.isNullAt(ordinal)) {
      target.appendNull();
    } else if (target.getType() instanceof PrimitiveType type) {
      appendPrimitive(target, type, source, ordinal);
    } else if (target.getType() instanceof DecimalType type) {
      var decimal = source.getDecimal(ordinal, type.precision(), type.scale());
      // Spark returns null for a decimal that exceeds its precision.
      checkArgument(decimal != null, "a value is outside the range of %s", type);
      target.appendObject(decimal.toJavaBigDecimal());
    } else {
      target.appendObject(convertNested(target.getType(), source, ordinal));
    }
  }

  private static void appendPrimitive(
      ColumnVector target, PrimitiveType type, SpecializedGetters source, int ordinal) {
    switch (type) {
      case BOOLEAN -> ((LongVector) target).appendLong(source.getBoolean(ordinal) ? 1 : 0);
      case INT, DATE -> ((LongVector) target).appendLong(source.getInt(ordinal));
      case BIGINT, TIMESTAMP, TIMESTAMP_NTZ ->
          ((LongVector) target).appendLong(source.getLong(ordinal));
      case FLOAT -> ((LongVector) target).appendDouble(source.getFloat(ordinal));
      case DOUBLE -> ((LongVector) target).appendDouble(source.getDouble(ordinal));
      case STRING, BINARY -> {
        byte[] bytes =
            type == PrimitiveType.STRING
                ? source.getUTF8String(ordinal).getBytes()
                : source.getBinary(ordinal);
        ((BinaryVector) target).appendBytes(bytes, 0, bytes.length);
      }
    }
  }

  private static Object convertNested(Type type, SpecializedGetters source, int ordinal) {
    if (type instanceof ListType list) {
      return convertArray(list.element().type(), source.getArray(ordinal));
    }
    if (type instanceof MapType map) {
      return convertMap(map, source.getMap(ordinal));
    }
    InternalRow struct = source.getStruct(ordinal, type.getChildren().size());
    List<@Nullable Object> members = new ArrayList<>(struct.numFields());
    for (Field member : type.getChildren()) {
      ColumnVector value = ColumnVector.createVector(member.type());
      appendValue(value, struct, members.size());
      members.add(value.getObject(0));
    }
    return members;
  }

  private static List<@Nullable Object> convertArray(Type elementType, ArrayData array) {
    ColumnVector values = ColumnVector.createVector(elementType);
    List<@Nullable Object> elements = new ArrayList<>(array.numElements());
    for (int index = 0; index < array.numElements(); index++) {
      appendValue(values, array, index);
      elements.add(values.getObject(index));
    }
    return elements;
  }

  private static Map<@Nullable Object, @Nullable Object> convertMap(MapType type, MapData map) {
    List<@Nullable Object> keys = convertArray(type.key().type(), map.keyArray());
    List<@Nullable Object> values = convertArray(type.value().type(), map.valueArray());
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      entries.put(keys.get(index), values.get(index));
    }
    checkArgument(entries.size() == keys.size(), "a map has two equal keys");
    return entries;
  }
}
