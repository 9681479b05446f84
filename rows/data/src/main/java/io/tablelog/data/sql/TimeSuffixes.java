package io.tablelog.data.sql;

import java.util.regex.Pattern;

/** Detects text that DuckDB's cast to a type without a time zone ignores: an offset or any word. */
final class TimeSuffixes {
  private static final Pattern LOCAL_TYPE =
      Pattern.compile("TIME(_NS)?|DATETIME|TIMESTAMP(_[MUN]?S)?");
  static final Pattern SUFFIX = Pattern.compile(":.*([-+A-Za-z]|\\s\\S)");

  private TimeSuffixes() {}

  static boolean ignoresSuffix(String typeName) {
    return LOCAL_TYPE.matcher(typeName).matches();
  }

  /**
   * Returns SQL that is true if the cast of {@code text} drops its {@link #SUFFIX}, unless that is
   * UTC.
   */
  static String formatCondition(String text, String typeName) {
    // The cast to TIMESTAMPTZ applies a time zone, and fails on any other word.
    String changesValue =
        typeName.matches("TIME(_NS)?")
            ? "NOT regexp_matches(%1$s, '^[^:]*[\\d:.]+\\s*UTC$') AND TRY_CAST(%1$s AS TIME) IS NOT NULL"
            : "coalesce(TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(%1$s AS TIMESTAMPTZ), TRY_CAST(%1$s AS TIMESTAMP) IS NOT NULL)";
    return "NOT regexp_matches(%1$s, '\\d( ?Z|( | ?[-+])00(:?00)?)$') AND %2$s"
        .formatted(text, changesValue.formatted(text));
  }
}
