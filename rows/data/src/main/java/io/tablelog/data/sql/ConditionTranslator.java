package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Approximates a SQL condition by a {@link Predicate}, from above or from below. */
final class ConditionTranslator {
  private static final int MAX_DEPTH = BoundPredicate.MAX_DEPTH - 8;
  private static final Pattern PREFIX_PATTERN = Pattern.compile("([^%_\\\\]*)%");

  private final ConstantEvaluator constants;
  private final Function<List<String>, Optional<Field>> columnResolver;
  private final Predicate fallback;

  /**
   * Creates a translator.
   *
   * @param columnResolver finds the column that a possibly qualified name certainly denotes
   * @param fallback replaces each part that has no translation: always true gives a superset of the
   *     matching rows, and always false a subset
   */
  ConditionTranslator(
      ConstantEvaluator constants,
      Function<List<String>, Optional<Field>> columnResolver,
      Predicate fallback) {
    this.constants = constants;
    this.columnResolver = columnResolver;
    this.fallback = fallback;
  }

  Predicate translateCondition(JsonNode condition) {
    return translateNode(condition, false, 0);
  }

  /** Approximates the rows for which {@code node} is true, or is false if {@code negated}. */
  private Predicate translateNode(JsonNode node, boolean negated, int depth) {
    String type = node.path("type").asText();
    if (depth > MAX_DEPTH) {
      return fallback;
    }
    if (type.equals("OPERATOR_NOT")) {
      return translateNode(node.at("/children/0"), !negated, depth + 1);
    }
    if (type.startsWith("CONJUNCTION_")) {
      List<Predicate> children =
          node.path("children")
              .valueStream()
              .map(child -> translateNode(child, negated, depth + 1))
              .toList();
      return type.equals("CONJUNCTION_AND") != negated
          ? Predicates.and(children)
          : Predicates.or(children);
    }
    return translateLeaf(node).map(leaf -> negated ? Predicates.not(leaf) : leaf).orElse(fallback);
  }

  private Optional<Predicate> translateLeaf(JsonNode node) {
    List<JsonNode> children = node.path("children").valueStream().toList();
    return switch (node.path("type").asText()) {
      case "COMPARE_EQUAL" -> translateComparison(node, Predicates::equal, Predicates::equal);
      case "COMPARE_NOTEQUAL" ->
          translateComparison(node, Predicates::notEqual, Predicates::notEqual);
      case "COMPARE_LESSTHAN" ->
          translateComparison(node, Predicates::lessThan, Predicates::greaterThan);
      case "COMPARE_GREATERTHAN" ->
          translateComparison(node, Predicates::greaterThan, Predicates::lessThan);
      case "COMPARE_LESSTHANOREQUALTO" ->
          translateComparison(node, Predicates::lessThanOrEqual, Predicates::greaterThanOrEqual);
      case "COMPARE_GREATERTHANOREQUALTO" ->
          translateComparison(node, Predicates::greaterThanOrEqual, Predicates::lessThanOrEqual);
      case "COMPARE_IN" ->
          compareColumn(children.get(0), children.subList(1, children.size()), Predicates::in);
      case "COMPARE_BETWEEN" ->
          compareColumn(
              node.path("input"),
              List.of(node.path("lower"), node.path("upper")),
              (column, limits) -> Predicates.between(column, limits.get(0), limits.get(1)));
      case "OPERATOR_IS_NULL" ->
          findColumn(children.get(0)).map(field -> Predicates.isNull(field.name()));
      case "OPERATOR_IS_NOT_NULL" ->
          findColumn(children.get(0)).map(field -> Predicates.isNotNull(field.name()));
      case "COLUMN_REF" ->
          findColumn(node)
              .filter(field -> field.type() == PrimitiveType.BOOLEAN)
              .map(field -> Predicates.equal(field.name(), true));
      case "VALUE_CONSTANT" -> translateBoolean(node.path("literal"));
      case "FUNCTION" -> translatePrefix(node);
      default -> Optional.empty();
    };
  }

  private Optional<Predicate> translateComparison(
      JsonNode node,
      BiFunction<String, Object, Predicate> columnOnLeft,
      BiFunction<String, Object, Predicate> columnOnRight) {
    JsonNode left = node.path("left");
    JsonNode right = node.path("right");
    return compareColumn(
            left, List.of(right), (column, literals) -> columnOnLeft.apply(column, literals.get(0)))
        .or(
            () ->
                compareColumn(
                    right,
                    List.of(left),
                    (column, literals) -> columnOnRight.apply(column, literals.get(0))));
  }

  private Optional<Predicate> compareColumn(
      JsonNode column,
      List<JsonNode> operands,
      BiFunction<String, List<Object>, Predicate> factory) {
    return findColumn(column)
        .flatMap(
            field ->
                constants
                    .evaluateConstants(field.type(), operands)
                    .map(literals -> factory.apply(field.name(), literals)));
  }

  private static Optional<Predicate> translateBoolean(JsonNode literal) {
    return literal.path("kind").asText().equals("BOOLEAN")
        ? Optional.of(
            literal.path("text").asText().equalsIgnoreCase("true")
                ? Predicates.alwaysTrue()
                : Predicates.alwaysFalse())
        : Optional.empty();
  }

  private Optional<Predicate> translatePrefix(JsonNode function) {
    JsonNode literal = function.at("/arguments/1/expression/literal");
    String name = function.path("function_name").asText();
    String text = literal.path("text").asText();
    Matcher like = PREFIX_PATTERN.matcher(text);
    boolean prefixTest = name.equals("starts_with") || (name.equals("~~") && like.matches());
    if (!prefixTest
        || function.path("arguments").size() != 2
        || !literal.path("kind").asText().equals("STRING")) {
      return Optional.empty();
    }
    return findColumn(function.at("/arguments/0/expression"))
        .filter(field -> field.type() == PrimitiveType.STRING)
        .map(
            field -> Predicates.startsWith(field.name(), name.equals("~~") ? like.group(1) : text));
  }

  private Optional<Field> findColumn(JsonNode node) {
    return node.path("class").asText().equals("COLUMN_REF")
        ? columnResolver.apply(
            node.path("column_names").valueStream().map(JsonNode::asText).toList())
        : Optional.empty();
  }

  /** Resolves {@code column} if {@code allowsUnqualified}, and {@code alias.column}. */
  static Optional<Field> resolveColumn(
      Schema schema, String alias, boolean allowsUnqualified, List<String> names) {
    boolean resolved =
        names.size() == 1
            ? allowsUnqualified
            : names.size() == 2 && Ascii.equalsIgnoreCase(names.get(0), alias);
    String name = names.get(names.size() - 1);
    // DuckDB ignores the case of ASCII letters only.
    return schema
        .findField(name)
        .filter(field -> resolved && Ascii.equalsIgnoreCase(field.name(), name));
  }
}
