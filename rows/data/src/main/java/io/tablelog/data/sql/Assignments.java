package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The assignments of an update.
 *
 * @param expressions for each assigned column, SQL of its type that is safe to embed
 * @param columns includes every column that the expressions read
 */
public record Assignments(Map<Field, String> expressions, Set<Field> columns) {
  /**
   * Parses and type-checks {@code texts}.
   *
   * @param texts SQL expressions by column name, under the same rules as a {@link Condition}
   */
  public static Assignments parseTexts(Session session, Schema schema, Map<String, String> texts) {
    Map<Field, String> assignments = new LinkedHashMap<>();
    Set<Field> columns = new HashSet<>();
    texts.forEach(
        (name, text) -> {
          Field field = schema.getField(name);
          checkArgument(
              !assignments.containsKey(field), "Column '%s' is assigned twice", field.name());
          // The newline ends a trailing comment.
          String value = "(" + text + "\n)";
          try {
            JsonNode tree = SqlParser.parseCondition(session, text);
            Condition.checkDependsOnlyOnRow(session, tree, false);
            columns.addAll(new ColumnUsage(tree).findUsedColumns(schema));
            String typeName =
                session
                    .describeQuery("SELECT %s FROM (%s)".formatted(value, Sql.selectNoRows(schema)))
                    .values()
                    .iterator()
                    .next();
            String sql =
                AssignmentCasts.formatCast(
                    value, ValueType.parseName(session, typeName), field, field.name());
            // A WHERE clause refuses aggregates, windows and unnest, which depend on other rows or
            // add some.
            session.describeQuery(
                "SELECT 1 FROM (%s) WHERE %s IS NULL".formatted(Sql.selectNoRows(schema), sql));
            ComparisonRules.checkExpression(session, schema, tree);
            assignments.put(field, sql);
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                "Invalid value for column '%s': %s".formatted(field.name(), e.getMessage()), e);
          }
        });
    return new Assignments(assignments, columns);
  }
}
