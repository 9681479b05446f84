package io.tablelog.cli.framework;

import java.util.List;
import java.util.Locale;

/** Formats sizes and counts. */
public final class Quantities {
  private static final List<String> SIZE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Quantities() {}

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
}
