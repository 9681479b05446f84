package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.ValueRules;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads partition values from directory names of the form {@code column=value}. */
public final class HivePaths {
  static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  private HivePaths() {}

  /**
   * Returns whether Hive and Spark would read the object; they skip markers, checksums and
   * unfinished copies.
   */
  static boolean isDataFile(String key) {
    return !key.endsWith("_$folder$")
        && Splitter.on('/')
            .splitToStream(key)
            .noneMatch(
                name ->
                    name.isEmpty()
                        || name.startsWith(".")
                        || name.endsWith("._COPYING_")
                        || (name.startsWith("_") && !name.contains("=")));
  }

  /** Returns the decoded text of each value by column name, in path order. */
  static Map<String, String> parsePartitionTexts(String key) {
    Map<String, String> texts = new LinkedHashMap<>();
    List<String> names = Splitter.on('/').splitToList(key);
    for (String directory : names.subList(0, names.size() - 1)) {
      String[] parts = directory.split("=", 2);
      if (parts.length == 2) {
        String column = decodeText(parts[0]);
        checkArgument(
            texts.put(column, decodeText(parts[1])) == null,
            "the path repeats column '%s'",
            column);
      }
    }
    return texts;
  }

  /** Returns whether {@code directoryName} assigns a value other than null to {@code field}. */
  public static boolean hasPartitionValue(String directoryName, Field field) {
    String[] parts = directoryName.split("=", 2);
    return parts.length == 2
        && URLDecoder.decode(escapeLiterals(parts[0]), UTF_8).equalsIgnoreCase(field.name())
        && !isNullText(field.type(), parts[1]);
  }

  private static boolean isNullText(Type type, String text) {
    return text.equals(NULL_TEXT) || (type != PrimitiveType.STRING && text.equals("NULL"));
  }

  /** Unlike in a form, a plus sign or a percent sign outside of %XX stands for itself. */
  private static String escapeLiterals(String text) {
    return text.replace("+", "%2B").replaceAll("%(?!\\p{XDigit}{2})", "%25");
  }

  private static String decodeText(String text) {
    String escaped = escapeLiterals(text);
    // The decoder replaces malformed UTF-8 with U+FFFD.
    checkArgument(
        !URLDecoder.decode(escaped.replaceAll("(?i)%EF%BF%BD|\uFFFD", "_"), UTF_8)
            .contains("\uFFFD"),
        "directory name '%s' does not encode valid UTF-8",
        text);
    return URLDecoder.decode(escaped, UTF_8);
  }

  /** Reads a timestamp without an offset in {@code timeZone}, and refuses it if that is null. */
  static @Nullable Value parseValue(Field field, String text, @Nullable ZoneId timeZone) {
    Type type = field.type();
    if (isNullText(type, text)) {
      return null;
    }
    Object timestamp = type == PrimitiveType.TIMESTAMP ? applyTimeZone(text, timeZone) : null;
    try {
      Value value = Value.of(type, timestamp != null ? timestamp : parseObject(type, text));
      ValueRules.checkValue(type, value);
      return value;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "directory value '%s' does not fit column %s".formatted(text, field), e);
    }
  }

  /**
   * Returns the timestamp of the directory in {@code key} that has one of {@code columnNames}, if
   * it differs between {@code timeZone} and UTC.
   */
  static Optional<Instant> findShiftedTimestamp(
      String key, List<String> columnNames, ZoneId timeZone) {
    return parsePartitionTexts(key).entrySet().stream()
        .filter(entry -> columnNames.stream().anyMatch(entry.getKey()::equalsIgnoreCase))
        .map(entry -> applyTimeZone(entry.getValue(), timeZone))
        .flatMap(
            value ->
                value instanceof ZonedDateTime time && !time.getOffset().equals(ZoneOffset.UTC)
                    ? Stream.of(time.toInstant())
                    : Stream.empty())
        .findFirst();
  }

  /** Returns text, unless {@code text} is a date and time without an offset. */
  private static Object applyTimeZone(String text, @Nullable ZoneId timeZone) {
    String isoText = text.replace(' ', 'T');
    try {
      LocalDateTime time =
          LocalDateTime.parse(isoText.contains("T") ? isoText : isoText + "T00:00");
      checkArgument(
          timeZone != null,
          "directory value '%s' is a timestamp without an offset, and Spark writes those in the time zone of its session; pass the writer's zone, such as UTC or America/New_York, as --time-zone (timeZone in Java)",
          text);
      return time.atZone(timeZone);
    } catch (DateTimeParseException e) {
      // DuckDB writes an offset without its minutes.
      return text.replaceFirst("(:[0-9.]+[+-][0-9]{2})$", "$1:00");
    }
  }

  private static Object parseObject(Type type, String text) {
    if (type instanceof DecimalType || type == PrimitiveType.INT || type == PrimitiveType.BIGINT) {
      return new BigDecimal(text);
    }
    if (type == PrimitiveType.BOOLEAN && text.matches("(?i)true|false")) {
      return Boolean.valueOf(text);
    }
    return type == PrimitiveType.BINARY ? text.getBytes(UTF_8) : text;
  }

  /** Returns bigint or date if that type reproduces each of {@code texts}, and otherwise string. */
  static Type inferType(Collection<String> texts) {
    List<String> present = texts.stream().filter(text -> !text.equals(NULL_TEXT)).toList();
    if (!present.isEmpty()
        && present.stream().allMatch(text -> text.matches("0|-?[1-9][0-9]{0,17}"))) {
      return PrimitiveType.BIGINT;
    }
    boolean dates =
        present.stream().allMatch(text -> text.matches("[0-9]{4}-[01][0-9]-[0-3][0-9]"));
    return !present.isEmpty() && dates ? PrimitiveType.DATE : PrimitiveType.STRING;
  }
}
