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
import java.util.function.Function;

/**
 * A SQL condition on the rows of one table.
 *
 * @param sql the condition, safe to embed as an expression
 * @param superset matches at least the rows that the condition matches
 * @param subset matches only rows that the condition matches
 */
public record Condition(String sql, Predicate superset, Predicate subset) {
  /**
   * Parses and type-checks {@code text}.
   *
   * @throws IllegalArgumentException if it is not a boolean expression over {@code schema}
   */
  public static Condition parseText(Session session, Schema schema, String text) {
    JsonNode tree = SqlParser.parseCondition(session, text);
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
}
