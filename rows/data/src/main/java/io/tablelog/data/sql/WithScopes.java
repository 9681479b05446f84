package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Tracks which names of WITH clauses are in scope in a syntax tree. The names are in lower case.
 */
final class WithScopes {
  private WithScopes() {}

  /** Passes each child of {@code node} to {@code visitor}, with the names in its scope. */
  static void visitChildren(
      JsonNode node, Set<String> outerNames, BiConsumer<JsonNode, Set<String>> visitor) {
    Set<String> names = outerNames;
    for (JsonNode entry : node.at("/cte_map/map")) {
      visitor.accept(entry, names);
      names = addName(names, entry.path("key"));
    }
    if (node.isArray()) {
      node.forEach(element -> visitor.accept(element, outerNames));
    }
    for (Map.Entry<String, JsonNode> child : node.properties()) {
      boolean isRecursiveTerm =
          node.path("type").asText().equals("RECURSIVE_CTE_NODE") && child.getKey().equals("right");
      if (!child.getKey().equals("cte_map")) {
        visitor.accept(
            child.getValue(), isRecursiveTerm ? addName(names, node.path("cte_name")) : names);
      }
    }
  }

  private static Set<String> addName(Set<String> names, JsonNode name) {
    return ImmutableSet.<String>builder()
        .addAll(names)
        .add(Ascii.toLowerCase(name.asText()))
        .build();
  }
}
