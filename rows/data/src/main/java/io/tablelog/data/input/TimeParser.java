package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.function.Function;

/** Parses dates and timestamps, with the year first or in a strptime format. Thread-safe. */
final class TimeParser {
  private static final int NANOS_PER_MICRO = 1000;

  private final Function<String, Temporal> parser;
  private final String expectedFormat;

  /**
   * An empty {@code strptimeFormat} selects {@link IsoTimeScanner}, which messages call {@code
   * defaultFormat}.
   */
  TimeParser(String strptimeFormat, String defaultFormat) {
    if (strptimeFormat.isEmpty()) {
      parser = IsoTimeScanner::parseText;
      expectedFormat = defaultFormat;
    } else {
      parser = new StrptimeFormat(strptimeFormat)::parseText;
      expectedFormat =
          "the strptime format '"
              + strptimeFormat
              + "'"
              + (strptimeFormat.contains("%Z")
                  ? ", with UTC or a name such as Europe/London in which that time occurs once"
                  : "");
    }
  }

  LocalDate parseDate(String text) {
    LocalDateTime time = parseLocalDateTime(text);
    checkArgument(time.toLocalTime().equals(LocalTime.MIDNIGHT), "it has a time of day");
    return time.toLocalDate();
  }

  LocalDateTime parseLocalDateTime(String text) {
    Temporal time = parseTime(text);
    checkArgument(time instanceof LocalDateTime, "it has a time zone or an offset");
    return (LocalDateTime) time;
  }

  /** Takes a time without a zone as UTC. */
  Instant parseInstant(String text) {
    Temporal time = parseTime(text);
    return time instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) time;
  }

  private Temporal parseTime(String text) {
    try {
      Temporal time = parser.apply(text);
      checkArgument(
          time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO == 0,
          "expected whole microseconds in %s",
          expectedFormat);
      return time;
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("expected " + expectedFormat, e);
    }
  }
}
