package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The function calls of a syntax tree, in which a method's receiver is part of its name. */
final class FunctionCalls {
  /**
   * Any other qualifier of a function's name is a column, as in {@code tags.list_contains('a')}.
   */
  private static final Set<String> FUNCTION_QUALIFIERS = Set.of("main", "system", "pg_catalog");

  private FunctionCalls() {}

  /** Returns the arguments of {@code node}, beginning with the receiver of a method call. */
  static List<JsonNode> listArguments(JsonNode node) {
    List<JsonNode> arguments = new ArrayList<>();
    List<JsonNode> path = node.at("/qualified_name/path").valueStream().toList();
    if (node.has("function_name")
        && path.size() > 1
        && !FUNCTION_QUALIFIERS.contains(Ascii.toLowerCase(path.get(path.size() - 2).asText()))) {
      ObjectNode column =
          JsonNodeFactory.instance
              .objectNode()
              .put("class", "COLUMN_REF")
              .put("type", "COLUMN_REF");
      column.putArray("column_names").addAll(path.subList(0, path.size() - 1));
      arguments.add(column);
    }
    node.path("arguments").forEach(argument -> arguments.add(argument.path("expression")));
    return arguments;
  }

  /** Replaces each {@code x.f(y)} in {@code node} with {@code f(x, y)}. */
  static void expandMethodCalls(JsonNode node) {
    node.forEach(FunctionCalls::expandMethodCalls);
    List<JsonNode> arguments = listArguments(node);
    if (node instanceof ObjectNode call && arguments.size() > node.path("arguments").size()) {
      call.withArrayProperty("arguments")
          .insertObject(0)
          .put("name", "")
          .set("expression", arguments.get(0));
      call.put("catalog", "").put("schema", "");
      call.putObject("qualified_name").putArray("path").add(node.path("function_name"));
    }
  }
}
