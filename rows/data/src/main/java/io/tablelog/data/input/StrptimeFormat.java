package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.temporal.ChronoField.CLOCK_HOUR_OF_AMPM;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import com.google.common.base.CharMatcher;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A strptime format, translated to a strict {@link DateTimeFormatter}. Thread-safe. */
final class StrptimeFormat {
  private static final Pattern TOKEN = Pattern.compile("%-?(.?)|[^%]+");

  private static final String NUMERIC_SPECIFIERS = "YymdjHIMSgfnFxTXc";

  /** As in POSIX, a year of two digits is between 1969 and 2068. */
  private static final int FIRST_TWO_DIGIT_YEAR = 1969;

  private final DateTimeFormatter formatter;
  private final boolean requiresOffset;

  /**
   * Throws {@link IllegalArgumentException} if {@code format} is unsupported or does not determine
   * a time.
   */
  StrptimeFormat(String format) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    StringBuilder specifiers = new StringBuilder();
    List<MatchResult> tokens = TOKEN.matcher(format).results().toList();
    for (int index = 0; index < tokens.size(); index++) {
      MatchResult token = tokens.get(index);
      if (token.group(1) == null) {
        builder.appendLiteral(token.group());
      } else {
        // Without a separator, 2025111 could be January 11 or November 1.
        appendSpecifier(
            builder, token.group(1), isNumeric(tokens, index - 1) || isNumeric(tokens, index + 1));
        specifiers.append(token.group(1));
      }
    }
    checkArgument(containsAny(specifiers, "YyFxc"), "the format '%s' has no year", format);
    checkArgument(
        containsAny(specifiers, "I") == containsAny(specifiers, "p"),
        "the format '%s' has only one of %s",
        format,
        "%I and %p");
    checkArgument(
        (!containsAny(specifiers, "d") || containsAny(specifiers, "mbhB"))
            && (!containsAny(specifiers, "M") || containsAny(specifiers, "HI")),
        "the format '%s' has a day without a month, or a minute without an hour; %m is the month, and %M the minute",
        format);
    if (!containsAny(specifiers, "j")) {
      builder.parseDefaulting(MONTH_OF_YEAR, 1).parseDefaulting(DAY_OF_MONTH, 1);
    }
    if (!containsAny(specifiers, "I")) {
      builder.parseDefaulting(HOUR_OF_DAY, 0);
    }
    requiresOffset = containsAny(specifiers, "z");
    formatter =
        builder
            .parseDefaulting(MINUTE_OF_HOUR, 0)
            .parseDefaulting(SECOND_OF_MINUTE, 0)
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);
  }

  /**
   * Returns an {@code Instant} if the format has a zone or an offset, and otherwise a {@code
   * LocalDateTime}.
   */
  Temporal parseText(String text) {
    TemporalAccessor parsed = formatter.parse(text);
    LocalDateTime local = LocalDateTime.from(parsed);
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    if (offset != null) {
      return local.toInstant(offset);
    }
    ZoneId zone = parsed.query(TemporalQueries.zoneId());
    if (zone == null) {
      if (requiresOffset) {
        throw new DateTimeException("'" + text + "' has no offset");
      }
      return local;
    }
    // Java takes an abbreviation such as CET for a region with daylight saving time.
    boolean abbreviated = !zone.getId().contains("/") && !zone.getRules().isFixedOffset();
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (abbreviated || offsets.size() != 1) {
      throw new DateTimeException("The offset of '" + text + "' is ambiguous");
    }
    return local.toInstant(offsets.get(0));
  }

  private static boolean containsAny(CharSequence specifiers, String candidates) {
    return CharMatcher.anyOf(candidates).matchesAnyOf(specifiers);
  }

  private static boolean isNumeric(List<MatchResult> tokens, int index) {
    String specifier = index >= 0 && index < tokens.size() ? tokens.get(index).group(1) : null;
    return specifier != null && containsAny(specifier, NUMERIC_SPECIFIERS);
  }

  private static void appendSpecifier(
      DateTimeFormatterBuilder builder, String specifier, boolean hasFixedWidth) {
    int minWidth = hasFixedWidth ? 2 : 1;
    switch (specifier) {
      case "Y" -> builder.appendValue(YEAR, 4);
      case "y" -> builder.appendValueReduced(YEAR, 2, 2, FIRST_TWO_DIGIT_YEAR);
      case "m" -> builder.appendValue(MONTH_OF_YEAR, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "d" -> builder.appendValue(DAY_OF_MONTH, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "j" ->
          builder.appendValue(DAY_OF_YEAR, hasFixedWidth ? 3 : 1, 3, SignStyle.NOT_NEGATIVE);
      case "H" -> builder.appendValue(HOUR_OF_DAY, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "I" -> builder.appendValue(CLOCK_HOUR_OF_AMPM, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "M" -> builder.appendValue(MINUTE_OF_HOUR, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "S" -> builder.appendValue(SECOND_OF_MINUTE, minWidth, 2, SignStyle.NOT_NEGATIVE);
      case "g", "f", "n" -> builder.appendFraction(NANO_OF_SECOND, 1, 9, false);
      case "F", "x" -> builder.appendPattern("uuuu-MM-dd");
      case "T", "X" -> builder.appendPattern("HH:mm:ss");
      case "c" -> builder.appendPattern("uuuu-MM-dd HH:mm:ss");
      case "b", "h" -> builder.appendPattern("MMM");
      case "B" -> builder.appendPattern("MMMM");
      case "a" -> builder.appendPattern("EEE");
      case "A" -> builder.appendPattern("EEEE");
      case "p" -> builder.appendPattern("a");
      case "z" -> builder.appendPattern("[XXX][X]");
      case "Z" -> builder.appendZoneRegionId();
      case "%" -> builder.appendLiteral('%');
      default ->
          throw new IllegalArgumentException(
              "the format specifier '%" + specifier + "' is not supported");
    }
  }
}
