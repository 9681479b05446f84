package io.tablelog.data.sql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Has DuckDB compute the constants that a column is compared with, under DuckDB's cast rules. */
final class ConstantEvaluator {
  /** Functions that return the same result throughout a session whose clock is frozen. */
  private static final Pattern STABLE_FUNCTION =
      Pattern.compile(
          "[-+*/%]|//|\\|\\||now|today|get_current_timestamp|date_trunc|trunc|lower|upper|strptime|epoch_ms|make_date|make_timestamp"
              + "|to_(timestamp|years|months|weeks|days|hours|minutes|seconds|milliseconds|microseconds)");

  private static final Set<String> CLOCK_KEYWORDS = Set.of("current_date", "current_timestamp");
  private static final Set<Type> TEMPORAL_TYPES =
      Set.of(PrimitiveType.DATE, PrimitiveType.TIMESTAMP, PrimitiveType.TIMESTAMP_NTZ);
  private static final BigDecimal MICROS_PER_DAY = BigDecimal.valueOf(86_400_000_000L);

  private final Session session;
  private final boolean clockKeywordsAllowed;

  /** {@code clockKeywordsAllowed} is false if a column could be named like {@code current_date}. */
  ConstantEvaluator(Session session, boolean clockKeywordsAllowed) {
    this.session = session;
    this.clockKeywordsAllowed = clockKeywordsAllowed;
  }

  static boolean isClockKeyword(String name) {
    return CLOCK_KEYWORDS.contains(name.toLowerCase(Locale.ROOT));
  }

  /**
   * Returns predicate literals, or empty unless each expression is a non-null constant and the
   * comparison leaves the column's values unchanged.
   */
  Optional<List<Object>> evaluateConstants(Type columnType, List<JsonNode> expressions) {
    if (columnType.isNested() || !expressions.stream().allMatch(this::isConstant)) {
      return Optional.empty();
    }
    boolean integral = columnType == PrimitiveType.INT || columnType == PrimitiveType.BIGINT;
    if ((integral && hasOnlyLiterals(expressions, "INTEGER"))
        || (columnType == PrimitiveType.STRING && hasOnlyLiterals(expressions, "STRING"))) {
      List<String> texts =
          expressions.stream().map(node -> node.at("/literal/text").asText()).toList();
      if (!integral || texts.stream().allMatch(text -> text.matches("-?[0-9]{1,18}"))) {
        return Optional.of(
            texts.stream().map(text -> Scalars.parseExported(text, columnType)).toList());
      }
    }
    // A list gives its elements the common type in which a comparison would be made.
    String list =
        "["
            + Sql.formatNull(columnType)
            + ", "
            + SqlParser.formatExpressions(session, expressions)
            + "]";
    String elements = "SELECT unnest((" + list + ")[2:]) AS v";
    return findComparisonType(columnType, elements)
        .flatMap(type -> readLiterals(columnType, type, elements));
  }

  private Optional<Type> findComparisonType(Type columnType, String elements) {
    String typeName;
    try {
      typeName = requireNonNull(session.describeQuery(elements).get("v"));
    } catch (IllegalArgumentException e) {
      // The types have no common type; running the statement reports it if it is an error.
      return Optional.empty();
    }
    String columnTypeName = Sql.formatType(columnType);
    // At the maximum precision, DuckDB may round to find a common decimal type.
    if (typeName.startsWith("DECIMAL(38")) {
      return Optional.empty();
    }
    if (typeName.equals(columnTypeName)
        || (Sql.isExactNumber(typeName) && Sql.isExactNumber(columnTypeName))
        || (typeName.equals("DOUBLE") && columnType == PrimitiveType.FLOAT)) {
      return Optional.of(columnType);
    }
    boolean timestamp =
        typeName.equals("TIMESTAMP") || typeName.equals(Sql.formatType(PrimitiveType.TIMESTAMP));
    return timestamp && TEMPORAL_TYPES.contains(columnType)
        ? Optional.of(PrimitiveType.TIMESTAMP)
        : Optional.empty();
  }

  private Optional<List<Object>> readLiterals(
      Type columnType, Type comparisonType, String elements) {
    List<Object> literals = new ArrayList<>();
    for (String text :
        session.queryTexts(
            "SELECT CAST(%s AS VARCHAR) FROM (%s)"
                .formatted(Scalars.exportExpression("v", comparisonType), elements))) {
      if (text == null) {
        return Optional.empty();
      }
      Object literal = Scalars.parseExported(text, comparisonType);
      boolean fractionalDays = columnType == PrimitiveType.DATE && comparisonType != columnType;
      literals.add(
          fractionalDays
              ? ((BigDecimal) literal).divide(MICROS_PER_DAY, MathContext.DECIMAL128)
              : literal);
    }
    return Optional.of(literals);
  }

  private static boolean hasOnlyLiterals(List<JsonNode> expressions, String kind) {
    return expressions.stream().allMatch(node -> node.at("/literal/kind").asText().equals(kind));
  }

  private boolean isConstant(JsonNode node) {
    return switch (node.path("class").asText()) {
      case "CONSTANT" -> true;
      case "CAST" -> isConstant(node.path("child"));
      case "COLUMN_REF" ->
          clockKeywordsAllowed
              && node.path("column_names").size() == 1
              && isClockKeyword(node.at("/column_names/0").asText());
      case "FUNCTION" ->
          node.at("/qualified_name/path").size() <= 1
              && STABLE_FUNCTION.matcher(node.path("function_name").asText()).matches()
              && node.path("arguments")
                  .valueStream()
                  .allMatch(argument -> isConstant(argument.path("expression")));
      default -> false;
    };
  }
}
