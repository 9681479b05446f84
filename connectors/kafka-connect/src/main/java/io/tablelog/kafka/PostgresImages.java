package io.tablelog.kafka;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.StructType;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that Debezium may have substituted in a row image. Without REPLICA IDENTITY
 * FULL, PostgreSQL logs neither the old values outside the identity, nor unchanged large values.
 */
final class PostgresImages {
  /** Such a numeric is no larger than the pointer that would replace it. */
  private static final int MAX_INLINE_DIGIT_COUNT = 28;

  private static final String BITS = "io.debezium.data.Bits";
  private static final Set<String> ELEMENTS_WITH_PLACEHOLDER =
      Set.of("io.debezium.data.Json", "io.debezium.data.Uuid");

  /** The empty text, zero as a number, a UUID or Base64, the epoch, and midnight. */
  private static final Pattern FALLBACK_TEXT =
      Pattern.compile("[0.-]*|AA==|(1970-01-01T?)?(00:00(:00(\\.0+)?)?)?Z?");

  private PostgresImages() {}

  /** Returns whether {@code before} has a nullable column, which only a full identity includes. */
  static boolean provesFullIdentity(@Nullable Object before) {
    return before instanceof Struct struct
        && struct.schema().fields().stream()
            .anyMatch(field -> field.schema().isOptional() && !mayBeFallback(struct, field.name()));
  }

  /**
   * Returns whether the member {@code name} has the value that Debezium gives a column outside the
   * replica identity: null, the column's default, or the zero of its type.
   */
  static boolean mayBeFallback(Object before, String name) {
    Object value = ConnectValues.findMember(before, name);
    Schema schema = ConnectValues.findMemberSchema(before, name);
    return isZero(value) || (schema != null && Objects.deepEquals(schema.defaultValue(), value));
  }

  /** Returns whether Debezium may send null for an unchanged large value of {@code column}. */
  static boolean lacksPlaceholder(Field column, @Nullable Schema schema) {
    if (schema == null) {
      return column.type() instanceof ListType || column.type() instanceof StructType;
    }
    return switch (schema.type()) {
      // Arrays of strings and longs include inet[] and oid[], which have no placeholder.
      case ARRAY -> {
        Schema element = schema.valueSchema();
        String name = Objects.requireNonNullElse(element.name(), "");
        yield !ELEMENTS_WITH_PLACEHOLDER.contains(name)
            && !(element.type() == Schema.Type.INT32
                && (name.isEmpty() || name.equals(ColumnTypes.DEBEZIUM_DATE)))
            && !(element.type() == Schema.Type.BYTES && name.isEmpty());
      }
      // A string column stores a numeric without a declared scale.
      case STRUCT -> !(column.type() instanceof DecimalType);
      default -> BITS.equals(schema.name());
    };
  }

  /** Returns whether PostgreSQL may keep the stored {@code value} of such a column out of line. */
  static boolean mayBeLarge(@Nullable Object value) {
    return value instanceof String numeric
        ? numeric.length() > MAX_INLINE_DIGIT_COUNT
        : value != null;
  }

  private static boolean isZero(@Nullable Object value) {
    if (value instanceof Number number) {
      return number.doubleValue() == 0;
    } else if (value instanceof String text) {
      return FALLBACK_TEXT.matcher(text).matches();
    } else if (value instanceof Date date) {
      return date.toInstant().toEpochMilli() == 0;
    } else if (value instanceof byte[] bytes) {
      return isZero(ByteBuffer.wrap(bytes));
    } else if (value instanceof ByteBuffer bytes) {
      return !bytes.hasRemaining() || bytes.equals(ByteBuffer.allocate(1));
    } else if (value instanceof Collection<?> elements) {
      return elements.isEmpty();
    } else if (value instanceof Struct || value instanceof Map) {
      return ConnectValues.listMembers(value).values().stream().allMatch(PostgresImages::isZero);
    }
    return value == null || value.equals(false);
  }
}
