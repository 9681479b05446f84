package io.tablelog.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import java.util.Locale;
import java.util.Optional;
import org.apache.kafka.connect.data.Schema;
import org.jspecify.annotations.Nullable;

/** By default, Debezium sends MySQL's BIGINT UNSIGNED of 2^63 or more as a negative int64. */
final class UnsignedIntegers {
  static final String REMEDY = "Give Debezium's connector bigint.unsigned.handling.mode=precise";

  private UnsignedIntegers() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code schema} shows that {@code value} overflowed.
   */
  static void checkValue(Field field, @Nullable Schema schema, @Nullable Object value) {
    if (value instanceof Long number && number < 0) {
      checkArgument(
          findSourceType(schema).filter(type -> type.contains("UNSIGNED")).isEmpty(),
          "Field '%s' is unsigned in the source, but has overflowed to %s. %s",
          field.name(),
          number,
          REMEDY);
    }
  }

  /** Returns whether {@code schema} names neither a logical type nor the source's type. */
  static boolean mayBeUnsigned(@Nullable Schema schema) {
    return (schema == null || schema.name() == null) && findSourceType(schema).isEmpty();
  }

  /** Debezium adds this parameter with column.propagate.source.type. */
  private static Optional<String> findSourceType(@Nullable Schema schema) {
    return Optional.ofNullable(schema)
        .map(Schema::parameters)
        .map(parameters -> parameters.get("__debezium.source.column.type"))
        .map(type -> type.toUpperCase(Locale.ROOT));
  }
}
