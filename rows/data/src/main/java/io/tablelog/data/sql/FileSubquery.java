package io.tablelog.data.sql;

import static io.tablelog.data.engine.Sql.quoteName;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.ValueType;
import java.util.ArrayList;
import java.util.List;

/** A subquery of the standard dialect: {@code SELECT [DISTINCT] ... FROM 'file' [WHERE ...]}. */
record FileSubquery(boolean isDistinct, List<TypedSql> columns, String clauses) {
  private static final List<String> CLAUSE_PROPERTIES =
      List.of("select_list", "from_table", "where_clause", "modifiers");

  static FileSubquery compileQuery(Session session, JsonNode query) {
    JsonNode table = query.path("from_table");
    boolean isDistinct =
        query.at("/modifiers/0/type").asText().equals("DISTINCT_MODIFIER")
            && query.at("/modifiers/0/distinct_on_targets").isEmpty();
    JsonNode otherClauses = query.<ObjectNode>deepCopy().without(CLAUSE_PROPERTIES);
    if (!otherClauses.equals(SqlParser.parseSelect(session, "SELECT 1").without(CLAUSE_PROPERTIES))
        || query.path("modifiers").size() > (isDistinct ? 1 : 0)
        || ReadOnlyRules.findFileReader(table).isEmpty()
        || !table.path("column_name_alias").isEmpty()
        || table.hasNonNull("at_clause")) {
      throw ExpressionCompiler.createUnsupportedError(
          "A subquery other than SELECT [DISTINCT] ... FROM 'file' [WHERE ...]");
    }
    String source = formatSource(session, table);
    ExpressionCompiler compiler = new ExpressionCompiler(session, source);
    List<TypedSql> columns = new ArrayList<>();
    for (JsonNode item : query.path("select_list")) {
      if (SqlParser.formatExpressions(session, List.of(item)).equals("*")) {
        session
            .describeQuery("FROM " + source)
            .forEach(
                (name, type) ->
                    columns.add(
                        new TypedSql(quoteName(name), ValueType.parseName(session, type), null)));
      } else {
        columns.add(compiler.compileNode(item));
      }
    }
    String filter =
        query.hasNonNull("where_clause")
            ? " WHERE " + compiler.compileBoolean(query.path("where_clause")).sql()
            : "";
    return new FileSubquery(isDistinct, columns, "FROM " + source + filter);
  }

  /** A CSV column without values has no type, so it becomes NULL, which compares with any type. */
  private static String formatSource(Session session, JsonNode table) {
    String view = quoteName(table.path("table_name").asText());
    String alias = table.path("alias").asText();
    List<String> columns = new ArrayList<>();
    for (String name : session.describeQuery("FROM " + view).keySet()) {
      String value =
          "SELECT 1 FROM %s WHERE %s IS NOT NULL LIMIT 1".formatted(view, quoteName(name));
      columns.add((session.queryTexts(value).isEmpty() ? "NULL AS " : "") + quoteName(name));
    }
    return "(SELECT %s FROM %s) AS %s"
        .formatted(String.join(", ", columns), view, alias.isEmpty() ? view : quoteName(alias));
  }

  String formatSql(String selectList) {
    return "(SELECT " + (isDistinct ? "DISTINCT " : "") + selectList + " " + clauses + ")";
  }
}
