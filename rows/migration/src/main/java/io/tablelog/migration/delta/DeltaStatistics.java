package io.tablelog.migration.delta;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.Bounds;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Converts the JSON statistics of a Delta file, and widens each bound that a writer may have
 * rounded.
 */
final class DeltaStatistics {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** Some writers convert a decimal to a double, which keeps this many digits. */
  private static final int MAX_EXACT_PRECISION = 15;

  /** Until then, some zones had offsets with seconds, which Delta's text omits. */
  private static final Instant FIRST_EXACT_OFFSET_TIME = Instant.parse("1973-01-01T00:00:00Z");

  private final JsonNode root;

  DeltaStatistics(Optional<String> json) {
    root = json.map(DeltaStatistics::parseJson).orElse(MissingNode.getInstance());
  }

  /** Delta's readers also take malformed statistics for absent ones. */
  private static JsonNode parseJson(String json) {
    try {
      return JSON.readTree(json);
    } catch (IOException malformed) {
      return MissingNode.getInstance();
    }
  }

  OptionalLong findRowCount() {
    JsonNode count = root.path("numRecords");
    return count.isIntegralNumber() ? OptionalLong.of(count.longValue()) : OptionalLong.empty();
  }

  /**
   * Returns the statistics of a top-level column.
   *
   * @param isWidened whether the writer may have had a narrower type
   */
  ColumnStatistics convertColumn(
      Field column, String physicalName, boolean isWidened, boolean hasVector) {
    Type type = column.type();
    JsonNode nulls = root.path("nullCount").path(physicalName);
    // With a vector, the count may cover all rows or only the live ones.
    boolean hasNullCount =
        nulls.isIntegralNumber() && (hasVector ? nulls.longValue() == 0 : nulls.longValue() >= 0);
    // The shortest text of a float is not that of the same value as a double.
    boolean hasBounds = !(isWidened && type.isFloatingPoint());
    Value lower =
        hasBounds
            ? convertBound(root.path("minValues").path(physicalName), type, /* isUpper= */ false)
            : null;
    Value upper =
        hasBounds
            ? convertBound(root.path("maxValues").path(physicalName), type, /* isUpper= */ true)
            : null;
    boolean isInverted = lower != null && upper != null && lower.compareTo(upper) > 0;
    return Bounds.truncateBounds(
        new ColumnStatistics(
            column.id(),
            hasNullCount ? nulls.longValue() : ColumnStatistics.UNKNOWN_COUNT,
            type.isFloatingPoint() ? ColumnStatistics.UNKNOWN_COUNT : 0,
            isInverted ? null : lower,
            isInverted ? null : upper),
        type);
  }

  private static @Nullable Value convertBound(JsonNode bound, Type type, boolean isUpper) {
    try {
      return bound.isNumber()
          ? convertNumber(bound, type)
          : bound.isTextual() ? convertText(bound.textValue(), type, isUpper) : null;
    } catch (DateTimeException | IllegalArgumentException unrepresentable) {
      return null;
    }
  }

  private static @Nullable Value convertNumber(JsonNode bound, Type type) {
    if (type instanceof DecimalType decimal) {
      BigDecimal number = bound.decimalValue();
      return number.precision() - number.scale() + decimal.scale() <= MAX_EXACT_PRECISION
          ? Value.of(type, number)
          : null;
    }
    if (type.isFloatingPoint()) {
      double number = type == PrimitiveType.FLOAT ? bound.floatValue() : bound.doubleValue();
      return Double.isNaN(number) ? null : Value.ofDouble(number);
    }
    return (type == PrimitiveType.INT || type == PrimitiveType.BIGINT)
            && bound.isIntegralNumber()
            && bound.canConvertToLong()
        ? Value.ofLong(bound.longValue())
        : null;
  }

  private static @Nullable Value convertText(String text, Type type, boolean isUpper) {
    if (type == PrimitiveType.STRING) {
      return isUpper ? convertMaximumString(text) : convertMinimumString(text);
    } else if (type == PrimitiveType.DATE) {
      return Value.ofLong(LocalDate.parse(text).toEpochDay());
    } else if (type != PrimitiveType.TIMESTAMP && type != PrimitiveType.TIMESTAMP_NTZ) {
      return null;
    }
    Instant time =
        type == PrimitiveType.TIMESTAMP
            ? OffsetDateTime.parse(text).toInstant()
            : LocalDateTime.parse(text).toInstant(ZoneOffset.UTC);
    // Writers truncate a timestamp to milliseconds.
    long errorMicros = time.isBefore(FIRST_EXACT_OFFSET_TIME) ? 61_000_000 : isUpper ? 999 : 0;
    return Value.of(
        PrimitiveType.TIMESTAMP, time.plusNanos(1000 * (isUpper ? errorMicros : -errorMicros)));
  }

  /**
   * A prefix is a lower bound, but a writer may have cut a surrogate pair and replaced its half.
   */
  private static Value convertMinimumString(String text) {
    char last = text.isEmpty() ? 0 : text.charAt(text.length() - 1);
    return Value.ofString(
        last == '?' || last == 0xFFFD || Character.isHighSurrogate(last)
            ? text.substring(0, text.length() - 1)
            : text);
  }

  /**
   * A maximum may be a prefix, of a length that a session chose, with or without a suffix that was
   * meant to sort last. So this returns a value above all strings with the prefix that ends at the
   * last character that cannot belong to such a suffix.
   */
  private static @Nullable Value convertMaximumString(String text) {
    for (int index = text.length() - 1; index >= 0; index--) {
      char character = text.charAt(index);
      if (character != 0x7F && character != '?' && character < Character.MIN_SURROGATE - 1) {
        return Value.ofString(text.substring(0, index) + (char) (character + 1));
      }
    }
    return null;
  }
}
