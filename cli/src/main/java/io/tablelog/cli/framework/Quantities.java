package io.tablelog.cli.framework;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations and sizes. */
public final class Quantities {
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
  private static final List<String> SIZE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Quantities() {}

  /** Parses an integer with the unit ms, s, m, h or d. Zero needs no unit. */
  public static Duration parseDuration(String text) {
    return text.equals("0")
        ? Duration.ZERO
        : Duration.ofMillis(
            parseQuantity(text, MILLIS_BY_UNIT, "a duration such as 500ms, 30s, 10m, 12h or 7d"));
  }

  /** Parses an integer with an optional decimal or binary unit of bytes. */
  public static long parseByteCount(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 500KB, 128MiB or 1GiB");
  }

  public static String formatByteCount(long byteCount) {
    int unitIndex = (63 - Long.numberOfLeadingZeros(Math.max(byteCount, 1))) / 10;
    return unitIndex == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %s",
            byteCount / Math.pow(1024, unitIndex),
            SIZE_UNITS.get(unitIndex));
  }

  /** Returns, for example, "1 file" or "1,200 files". */
  public static String formatCount(long count, String singularNoun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, singularNoun, count == 1 ? "" : "s");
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
