package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.util.regex.Pattern;

/** Detects text that DuckDB's cast to a type without a time zone ignores: an offset or any word. */
final class TimeSuffixes {
  private static final Pattern LOCAL_TYPE = Pattern.compile("TIME|DATETIME|TIMESTAMP(_[MUN]?S)?");
  private static final Pattern SUFFIX = Pattern.compile(":.*([-+A-Za-z]|\\s\\S)");

  private TimeSuffixes() {}

  static boolean ignoresSuffix(String typeName) {
    return LOCAL_TYPE.matcher(typeName).matches();
  }

  /** Returns SQL that is true if the cast of {@code text} drops a suffix other than UTC. */
  static String formatCondition(String text, String typeName) {
    // The cast to TIMESTAMPTZ applies a time zone, and fails on any other word.
    String changesValue =
        typeName.equals("TIME")
            ? "NOT regexp_matches(%1$s, 'UTC$') AND TRY_CAST(%1$s AS TIME) IS NOT NULL"
            : "coalesce(TRY_CAST(%1$s AS TIMESTAMP) <> TRY_CAST(%1$s AS TIMESTAMPTZ), TRY_CAST(%1$s AS TIMESTAMP) IS NOT NULL)";
    return "regexp_matches(%1$s, '%2$s') AND NOT regexp_matches(%1$s, '\\d( ?Z|( | ?[-+])00(:?00)?)$') AND %3$s"
        .formatted(text, SUFFIX, changesValue.formatted(text));
  }

  /** Refuses a literal such as {@code TIMESTAMP '2020-01-01 10:00:00 PM'}. */
  static void checkLiteral(Session session, JsonNode node) {
    String typeName = Ascii.toUpperCase(node.at("/type_expr/type_name").asText());
    String text = node.at("/child/literal/text").asText();
    if (ignoresSuffix(typeName) && SUFFIX.matcher(text).find()) {
      checkArgument(
          session
              .queryTexts("SELECT '' WHERE " + formatCondition(Sql.quoteText(text), typeName))
              .isEmpty(),
          "The cast of '%s' to %s would drop its offset or suffix; write a 24-hour time, and use TIMESTAMPTZ for an offset",
          text,
          typeName);
    }
  }
}
