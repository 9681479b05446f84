package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import io.tablelog.data.engine.Session;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The names that are visible at one position in a statement. DuckDB types expressions in it.
 *
 * @param fromClause provides the innermost names
 * @param addCtes puts a query into the scope of the enclosing WITH clauses
 * @param addOuterNames also makes the names of all enclosing scopes visible to the query
 * @param selectNode the innermost SELECT, which provides the grouping
 */
record NameScope(
    Session session,
    String fromClause,
    UnaryOperator<String> addCtes,
    UnaryOperator<String> addOuterNames,
    @Nullable JsonNode selectNode) {
  private static final String SELECT_ONE = "SELECT 1";
  private static final String SELECT_LIST = "__select";

  static NameScope createRoot(Session session, String fromClause) {
    return new NameScope(session, fromClause, query -> query, query -> query, null);
  }

  /** Returns a nested scope, in which the names of {@code innerFromClause} shadow these. */
  NameScope enterFromClause(String innerFromClause) {
    return new NameScope(session, innerFromClause, addCtes, this::correlateQuery, null);
  }

  NameScope enterTable(JsonNode table) {
    return enterFromClause(formatFromClause(table));
  }

  /** Returns the scope of the WITH and FROM clauses of {@code query}. */
  NameScope enterCtes(JsonNode query) {
    String withSql = formatSelectOne("cte_map", query.path("cte_map"));
    String withClause = withSql.substring(0, withSql.lastIndexOf(SELECT_ONE));
    UnaryOperator<String> addWithClause =
        inner -> withClause.isEmpty() ? inner : withClause + " FROM (" + inner + ")";
    return new NameScope(
        session,
        "",
        inner -> addCtes.apply(addWithClause.apply(inner)),
        inner -> correlateQuery(addWithClause.apply(inner)),
        null);
  }

  /** Returns the scope of the other clauses, in which input columns shadow select-list aliases. */
  NameScope enterClauses(JsonNode query) {
    NameScope aliases =
        enterFromClause("FROM (" + SqlParser.formatQuery(session, query) + ") AS " + SELECT_LIST);
    return query.has("from_table")
        ? new NameScope(
            session,
            formatFromClause(query.path("from_table")),
            addCtes,
            aliases::correlateQuery,
            query)
        : aliases;
  }

  /**
   * Returns the HAVING clause of {@code query} with each alias qualified that shadows an input
   * column. An alias does so outside of aggregates, unless GROUP BY names the column.
   */
  JsonNode qualifyAliases(JsonNode query) {
    JsonNode having = query.path("having").deepCopy();
    FunctionCalls.expandMethodCalls(having);
    for (JsonNode item : query.path("select_list")) {
      qualifyAlias(query, having, item.path("alias").asText());
    }
    return having;
  }

  private void qualifyAlias(JsonNode query, JsonNode node, String alias) {
    if (!usesName(node, alias)
        || node.has("cte_map")
        || (node.path("syntax_type").asText().equals("LAMBDA_KEYWORD")
            && usesName(node.path("lhs"), alias))
        || (node.has("class") && bindsToGroups(query, node))) {
      return;
    }
    if (node.path("column_names") instanceof ArrayNode names) {
      if (names.size() == 1 || !hasTableName(query.path("from_table"), alias)) {
        names.insert(0, SELECT_LIST);
      }
    } else {
      node.forEach(child -> qualifyAlias(query, child, alias));
    }
  }

  private static boolean hasTableName(JsonNode table, String name) {
    String alias = table.path("alias").asText();
    if (alias.isEmpty() && table.has("left")) {
      return hasTableName(table.path("left"), name) || hasTableName(table.path("right"), name);
    }
    return Ascii.equalsIgnoreCase(
        alias.isEmpty() ? table.path("table_name").asText() : alias, name);
  }

  private static boolean usesName(JsonNode node, String name) {
    return node.findValues("column_names").stream()
        .anyMatch(names -> Ascii.equalsIgnoreCase(names.path(0).asText(), name));
  }

  /** GROUP BY ALL would add any column to the groups, so only aggregates count there. */
  private boolean bindsToGroups(JsonNode query, JsonNode expression) {
    if (!query.path("aggregate_handling").asText().equals("FORCE_AGGREGATES")) {
      return !listGroupedTypes(List.of(expression)).isEmpty();
    }
    String sql = SqlParser.formatExpressions(session, List.of(expression));
    return !listTypes(addOuterNames.apply("SELECT count(*), " + sql + " " + fromClause)).isEmpty();
  }

  String formatFromClause(JsonNode table) {
    return formatSelectOne("from_table", table).substring(SELECT_ONE.length());
  }

  private String formatSelectOne(String property, JsonNode value) {
    return SqlParser.formatQuery(
        session, SqlParser.parseSelect(session, SELECT_ONE).set(property, value));
  }

  /** Returns a statement with the columns of {@code query}, which may use all names in scope. */
  String correlateQuery(String query) {
    return addOuterNames.apply(
        fromClause.isBlank()
            ? query
            : "SELECT __correlated.* %s, LATERAL (%s) AS __correlated"
                .formatted(fromClause, query));
  }

  /**
   * Returns the column types of a select list of {@code expressions}.
   *
   * @throws IllegalArgumentException if it does not bind, so that no comparison goes unchecked
   */
  List<String> resolveTypes(List<JsonNode> expressions) {
    String sql = SqlParser.formatExpressions(session, expressions);
    String query = "SELECT " + sql + " " + fromClause;
    Supplier<List<String>> local = () -> listTypes(addCtes.apply(query));
    Supplier<List<String>> correlated = () -> listTypes(addOuterNames.apply(query));
    Supplier<List<String>> grouped = () -> listGroupedTypes(expressions);
    for (Supplier<List<String>> binding : List.of(local, correlated, grouped)) {
      List<String> types = binding.get();
      if (!types.isEmpty()) {
        return types;
      }
    }
    throw createUnknownTypeError(sql);
  }

  /** An aggregate beside a column binds only with the query's GROUP BY. */
  private List<String> listGroupedTypes(List<JsonNode> expressions) {
    if (selectNode == null) {
      return List.of();
    }
    ObjectNode extended = selectNode.deepCopy();
    extended.withArrayProperty("select_list").addAll(expressions);
    List<String> types = listTypes(addOuterNames.apply(SqlParser.formatQuery(session, extended)));
    int columnCount =
        listTypes(addOuterNames.apply(SqlParser.formatQuery(session, selectNode))).size();
    return types.isEmpty() ? types : types.subList(columnCount, types.size());
  }

  /** Returns the column types of {@code query}, or none if it does not bind. */
  List<String> listTypes(String query) {
    try {
      return session.queryRows("DESCRIBE " + query, row -> row.getString("column_type"));
    } catch (IllegalArgumentException e) {
      return List.of();
    }
  }

  static IllegalArgumentException createUnknownTypeError(String sql) {
    return new IllegalArgumentException(
        "Cannot determine the types of %s to check a comparison's implicit casts; compute the operands as columns of a subquery in FROM, and compare those"
            .formatted(Ascii.truncate(sql, 200, "...")));
  }
}
