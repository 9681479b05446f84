package io.tablelog.core.unit;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and sizes. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9})\\s*([a-z]*)");
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kb",
          1_000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30);

  private Units() {}

  /** Parses an integer with the unit ms, s, m, h or d. Zero needs no unit. */
  public static Duration parseDuration(String text) {
    checkArgument(
        !text.endsWith("M"),
        "'%s' is ambiguous, because M may mean months; write minutes as m, or days as d",
        text);
    return text.equals("0")
        ? Duration.ZERO
        : Duration.ofMillis(
            parseQuantity(text, MILLIS_BY_UNIT, "a duration such as 500ms, 30s, 10m, 12h or 7d"));
  }

  /** Parses an integer with an optional decimal or binary unit of bytes. */
  public static long parseByteCount(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 500KB, 128MiB or 1GiB");
  }

  private static long parseQuantity(String text, Map<String, Long> factorByUnit, String expected) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches() || !factorByUnit.containsKey(matcher.group(2))) {
      throw new IllegalArgumentException("'" + text + "' is not " + expected);
    }
    return Long.parseLong(matcher.group(1))
        * Objects.requireNonNull(factorByUnit.get(matcher.group(2)));
  }
}
