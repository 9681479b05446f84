package io.tablelog.spark.convert;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.math.BigDecimal;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Converts scalars between {@link Value} and Spark's internal representation. */
public final class SparkValues {
  private SparkValues() {}

  /** Encodes an internal value of {@code type}. */
  public static @Nullable Value fromInternal(Type type, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (value instanceof UTF8String string) {
      return Value.fromBytes(string.getBytes());
    } else if (value instanceof Long || value instanceof Integer) {
      return Value.ofLong(((Number) value).longValue());
    }
    return Value.of(type, value instanceof Decimal decimal ? decimal.toJavaBigDecimal() : value);
  }

  public static @Nullable Object toInternal(Type type, @Nullable Value value) {
    if (value == null) {
      return null;
    } else if (type == PrimitiveType.STRING) {
      return UTF8String.fromBytes(value.toBytes());
    } else if (type instanceof DecimalType decimal) {
      return Decimal.apply((BigDecimal) value.toObject(type), decimal.precision(), decimal.scale());
    }
    return CatalystTypeConverters.convertToCatalyst(value.toObject(type));
  }
}
