package io.tablelog.spark.convert;

import com.google.common.collect.Streams;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.ArrayBasedMapData;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Copies the values of batches into Spark's internal rows. */
public final class BatchValues {
  private BatchValues() {}

  /** Sets a field of {@code target}. A string shares the memory of {@code source}. */
  public static void copyValue(ColumnVector source, int index, InternalRow target, int ordinal) {
    if (source.isNull(index)) {
      target.setNullAt(ordinal);
    } else if (source.getType() instanceof PrimitiveType type) {
      switch (type) {
        case BOOLEAN -> target.setBoolean(ordinal, ((LongVector) source).getLong(index) != 0);
        case INT, DATE -> target.setInt(ordinal, (int) ((LongVector) source).getLong(index));
        case BIGINT, TIMESTAMP, TIMESTAMP_NTZ ->
            target.setLong(ordinal, ((LongVector) source).getLong(index));
        case FLOAT -> target.setFloat(ordinal, (float) ((LongVector) source).getDouble(index));
        case DOUBLE -> target.setDouble(ordinal, ((LongVector) source).getDouble(index));
        case BINARY -> target.update(ordinal, ((BinaryVector) source).copyBytes(index));
        case STRING -> {
          var strings = (BinaryVector) source;
          target.update(
              ordinal,
              UTF8String.fromBytes(
                  strings.getBuffer(), strings.getOffset(index), strings.getLength(index)));
        }
      }
    } else {
      target.update(ordinal, convertObject(source.getType(), source.getObject(index)));
    }
  }

  private static @Nullable Object convertObject(Type type, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (type instanceof PrimitiveType) {
      return CatalystTypeConverters.convertToCatalyst(value);
    } else if (type instanceof DecimalType decimal) {
      return Decimal.apply((BigDecimal) value, decimal.precision(), decimal.scale());
    } else if (type instanceof ListType list) {
      return convertElements(list.element(), (List<?>) value);
    } else if (type instanceof MapType map) {
      var entries = (Map<?, ?>) value;
      return new ArrayBasedMapData(
          convertElements(map.key(), entries.keySet()),
          convertElements(map.value(), entries.values()));
    }
    return new GenericInternalRow(
        Streams.zip(
                type.getChildren().stream().map(Field::type),
                ((List<?>) value).stream(),
                BatchValues::convertObject)
            .toArray());
  }

  private static ArrayData convertElements(Field field, Collection<?> elements) {
    return new GenericArrayData(
        elements.stream().map(element -> convertObject(field.type(), element)).toArray());
  }
}
