package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A SQL condition on the rows of one table.
 *
 * @param sql the condition, safe to embed as an expression
 * @param superset matches at least the rows that the condition matches
 * @param subset matches only rows that the condition matches
 */
public record Condition(String sql, Predicate superset, Predicate subset) {
  private static final Set<String> RANDOM_FUNCTIONS =
      Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

  /**
   * Parses and type-checks {@code text}.
   *
   * @throws IllegalArgumentException if it is not a deterministic boolean expression over {@code
   *     schema}
   */
  public static Condition parseText(Session session, Schema schema, String text) {
    JsonNode tree = SqlParser.parseCondition(session, text);
    checkDependsOnlyOnRow(tree, false);
    // The newline ends a trailing comment.
    String sql = "(" + text + "\n)";
    Map<String, String> types =
        session.describeQuery(
            "SELECT %s FROM (%s) WHERE %1$s".formatted(sql, Sql.selectNoRows(schema)));
    checkArgument(
        List.copyOf(types.values()).equals(List.of("BOOLEAN")),
        "Condition '%s' has type %s, expected BOOLEAN",
        text,
        types.values());
    ConstantEvaluator constants =
        new ConstantEvaluator(
            session,
            schema.getFields().stream()
                .noneMatch(field -> ConstantEvaluator.isClockKeyword(field.name())));
    Function<List<String>, Optional<Field>> resolver =
        names -> ConditionTranslator.resolveColumn(schema, "", true, names);
    return new Condition(
        sql,
        new ConditionTranslator(constants, resolver, Predicates.alwaysTrue())
            .translateCondition(tree),
        new ConditionTranslator(constants, resolver, Predicates.alwaysFalse())
            .translateCondition(tree));
  }

  /** A job evaluates the condition twice for a row, beside columns that the table does not have. */
  private static void checkDependsOnlyOnRow(JsonNode node, boolean inSubquery) {
    checkArgument(
        inSubquery || !node.path("class").asText().equals("STAR"),
        "A condition cannot use * or COLUMNS(...); name each column");
    String function = node.path("function_name").asText();
    checkArgument(
        !RANDOM_FUNCTIONS.contains(function),
        "A condition cannot call the random function %s(); select a sample with hash(column)",
        function);
    node.forEach(child -> checkDependsOnlyOnRow(child, inSubquery || node.has("from_table")));
  }
}
