package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteText;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.data.engine.Session;
import java.util.List;

/** Converts between SQL and the JSON syntax tree of DuckDB's parser. */
final class SqlParser {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private SqlParser() {}

  /** Returns the query node of a single SELECT statement. */
  static ObjectNode parseSelect(Session session, String sql) {
    JsonNode result;
    try {
      result =
          MAPPER.readTree(
              session.queryTexts("SELECT json_serialize_sql(" + quoteText(sql) + ")").get(0));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("The SQL is nested too deeply", e);
    }
    checkArgument(
        !result.path("error").asBoolean(),
        "Invalid SQL: %s",
        result.path("error_type").asText().equals("parser")
            ? result.path("error_message").asText()
            : "expected a SELECT statement");
    checkArgument(result.path("statements").size() == 1, "Invalid SQL: expected one statement");
    return (ObjectNode) result.path("statements").get(0).get("node");
  }

  /** Returns the expression tree of a condition, which must not continue with other clauses. */
  static JsonNode parseCondition(Session session, String condition) {
    ObjectNode select = parseSelect(session, "SELECT 1 WHERE " + condition);
    JsonNode expression = select.path("where_clause");
    checkArgument(
        select.putNull("where_clause").equals(parseSelect(session, "SELECT 1")),
        "Invalid SQL: '%s' is more than a condition",
        condition);
    return expression;
  }

  /** Returns the comma-separated SQL of {@code expressions}. */
  static String formatExpressions(Session session, List<JsonNode> expressions) {
    ObjectNode select = parseSelect(session, "SELECT 1");
    select.putArray("select_list").addAll(expressions);
    String json = "{\"error\": false, \"statements\": [{\"node\": " + select + "}]}";
    return session
        .queryTexts("SELECT json_deserialize_sql(" + quoteText(json) + ")")
        .get(0)
        .substring("SELECT ".length());
  }
}
