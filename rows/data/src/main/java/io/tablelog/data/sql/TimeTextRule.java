package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A kind of string that DuckDB casts to another date or time than the one that it denotes. */
enum TimeTextRule {
  SHORT_YEAR(
      Pattern.compile("^\\s*\\d\\d?[-/\\\\ ]\\d"),
      "whose first number would be read as a year before 100; write the date as YYYY-MM-DD"),
  DROPPED_SUFFIX(
      TimeSuffixes.SUFFIX,
      "whose offset or suffix would be dropped; write a 24-hour time, and use TIMESTAMPTZ for an offset"),
  MISREAD_ZONE(
      Pattern.compile("\\s(UTC[-+]|[A-Za-z]{2}[Tt]\\s*$)"),
      "whose time zone is ambiguous or would get another offset; write an offset such as +05:30, or a name such as Europe/London");

  /** DuckDB takes an abbreviation for a region, whose offset may differ from these hours. */
  private static final String OFFSETS_BY_ABBREVIATION =
      "MAP {'HST': -10, 'PST': -8, 'MST': -7, 'EST': -5, 'GMT': 0, 'UCT': 0, 'WET': 0, 'CET': 1, 'MET': 1, 'EET': 2, 'CAT': 2, 'EAT': 3, 'JST': 9}";

  private final Pattern pattern;
  private final String reason;

  TimeTextRule(Pattern pattern, String reason) {
    this.pattern = pattern;
    this.reason = reason;
  }

  /** Returns the rules for a cast to the upper-case {@code typeName}. */
  static List<TimeTextRule> listRules(String typeName) {
    return Stream.of(values()).filter(rule -> rule.appliesToType(typeName)).toList();
  }

  /** Returns false if no rule refuses {@code text} for any type. It runs no statement. */
  static boolean mayRefuseText(String text) {
    return Stream.of(values()).anyMatch(rule -> rule.pattern.matcher(text).find());
  }

  /** Throws {@link IllegalArgumentException} if a rule refuses the cast of {@code text}. */
  static void checkLiteral(Session session, String text, String typeName) {
    for (TimeTextRule rule : listRules(typeName)) {
      checkArgument(
          rule.acceptsText(session, text, typeName),
          "Cannot cast to %s the string '%s', %s",
          typeName,
          text,
          rule.reason);
    }
  }

  /** Checks the argument of AT TIME ZONE, where an abbreviation may include its daylight time. */
  static void checkZone(Session session, String zone) {
    checkArgument(
        MISREAD_ZONE.acceptsText(session, "2025-01-01 00:00:00 " + zone, "TIMESTAMPTZ"),
        "Cannot use AT TIME ZONE '%s', whose time zone is ambiguous or would get another offset; write a name such as Asia/Kolkata",
        zone);
  }

  private boolean acceptsText(Session session, String text, String typeName) {
    return !pattern.matcher(text).find()
        || session
            .queryTexts("SELECT '' WHERE " + formatCondition(Sql.quoteText(text), typeName))
            .isEmpty();
  }

  /** Returns a relative clause about the string, with a remedy. */
  String getReason() {
    return reason;
  }

  /** Returns SQL that is true if this rule refuses the cast of the expression {@code text}. */
  String formatCondition(String text, String typeName) {
    String changesValue =
        switch (this) {
          case SHORT_YEAR -> "TRY_CAST(%s AS DATE) IS NOT NULL".formatted(text);
          case DROPPED_SUFFIX -> TimeSuffixes.formatCondition(text, typeName);
          case MISREAD_ZONE -> formatZoneCondition(text);
        };
    return "regexp_matches(%s, '%s') AND %s".formatted(text, pattern, changesValue);
  }

  private boolean appliesToType(String typeName) {
    return switch (this) {
      case SHORT_YEAR -> typeName.matches("DATE|DATETIME|TIMESTAMP[A-Z_ ]*");
      case DROPPED_SUFFIX -> TimeSuffixes.ignoresSuffix(typeName);
      case MISREAD_ZONE -> typeName.matches("TIMESTAMP(TZ| WITH TIME ZONE)");
    };
  }

  /** DuckDB drops the minutes of an offset after UTC, but not after GMT. */
  private static String formatZoneCondition(String text) {
    String expected =
        "CASE WHEN contains(%1$s, 'UTC') THEN epoch_us(TRY_CAST(replace(%1$s, 'UTC', 'GMT') AS TIMESTAMPTZ)) ELSE epoch_us(TRY_CAST(%1$s AS TIMESTAMP)) - 3600000000 * (%2$s)[upper(right(rtrim(%1$s), 3))] END"
            .formatted(text, OFFSETS_BY_ABBREVIATION);
    return "coalesce(epoch_us(TRY_CAST(%1$s AS TIMESTAMPTZ)) <> %2$s, TRY_CAST(%1$s AS TIMESTAMPTZ) IS NOT NULL)"
        .formatted(text, expected);
  }
}
