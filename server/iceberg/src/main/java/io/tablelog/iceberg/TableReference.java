package io.tablelog.iceberg;

import io.tablelog.core.message.ReadRequest;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Optional;

/**
 * A table name in a request: {@code T} for the head, {@code T:v12} for a version, or {@code
 * T:20270108073000000} for a time in UTC. Trino folds names to lower case, and refuses an at sign.
 *
 * @param selector reads the version that the suffix names
 */
public record TableReference(String table, Optional<ReadRequest> selector) {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmssSSS").withResolverStyle(ResolverStyle.STRICT);

  /** Throws {@link IllegalArgumentException} if {@code name} has a malformed suffix. */
  public static TableReference parseName(String name) {
    int separator = name.indexOf(':');
    return separator < 0
        ? new TableReference(name, Optional.empty())
        : new TableReference(
            name.substring(0, separator), Optional.of(parseSuffix(name.substring(separator + 1))));
  }

  private static ReadRequest parseSuffix(String suffix) {
    ReadRequest.Builder selector = ReadRequest.newBuilder();
    try {
      return suffix.startsWith("v")
          ? selector.setVersion(Long.parseLong(suffix.substring(1))).build()
          : selector
              .setTimestampMs(
                  LocalDateTime.parse(suffix, TIME_FORMAT).toInstant(ZoneOffset.UTC).toEpochMilli())
              .build();
    } catch (NumberFormatException | DateTimeParseException malformed) {
      throw new IllegalArgumentException(
          "':%s' is neither a version such as :v12 nor a time in UTC of the form :yyyyMMddHHmmssSSS"
              .formatted(suffix),
          malformed);
    }
  }
}
