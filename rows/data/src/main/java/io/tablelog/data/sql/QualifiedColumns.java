package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Resolves columns such as {@code sales.orders.id}. DuckDB knows no namespaces, only aliases. */
final class QualifiedColumns {
  private QualifiedColumns() {}

  /**
   * Gives an alias to each of the table {@code references} whose namespace qualifies a column of
   * {@code tree}, and makes the columns use that. Returns whether {@code tree} has changed.
   */
  static boolean replaceQualifiers(JsonNode tree, List<ObjectNode> references) {
    List<ArrayNode> columns = new ArrayList<>();
    List<ArrayNode> parameterFields = new ArrayList<>();
    collectColumns(tree, Set.of(), columns, parameterFields);
    boolean isEdited = false;
    for (ObjectNode reference : references) {
      JsonNode path = reference.at("/qualified_name/path");
      if (path.size() != 2 || !reference.path("alias").asText().isEmpty()) {
        continue;
      }
      String namespace = path.path(0).asText();
      String name = path.path(1).asText();
      List<ArrayNode> qualified = selectColumns(columns, namespace, name);
      // DuckDB would take a field of a lambda parameter for a column of a table with that alias.
      if (qualified.isEmpty() && selectColumns(parameterFields, name).isEmpty()) {
        continue;
      }
      List<ObjectNode> sameTable =
          references.stream()
              .filter(
                  other ->
                      other.at("/qualified_name/path").equals(path)
                          && other.path("alias").asText().isEmpty())
              .toList();
      List<ArrayNode> simple = selectColumns(columns, name);
      simple = simple.stream().filter(column -> !qualified.contains(column)).toList();
      checkArgument(
          simple.isEmpty() || countRelations(tree, name) == sameTable.size(),
          "The query qualifies columns with both %s.%s and %s, which also names another table; use aliases",
          namespace,
          name,
          name);
      String alias = namespace + ":" + name + ":";
      sameTable.forEach(other -> other.put("alias", alias));
      qualified.forEach(column -> column.remove(0));
      qualified.forEach(column -> column.set(0, alias));
      simple.forEach(column -> column.set(0, alias));
      isEdited = true;
    }
    return isEdited;
  }

  /** Separates the references that begin with a lambda parameter from the other columns. */
  private static void collectColumns(
      JsonNode node,
      Set<String> parameters,
      List<ArrayNode> columns,
      List<ArrayNode> parameterFields) {
    if (node.path("column_names") instanceof ArrayNode names) {
      boolean isParameter = parameters.contains(Ascii.toLowerCase(names.path(0).asText()));
      (isParameter ? parameterFields : columns).add(names);
    }
    Set<String> inner = new HashSet<>(parameters);
    if (node.path("class").asText().equals("LAMBDA")) {
      // The JSON operator -> has this class too, and its left side may be a qualified column.
      node.path("lhs").findValues("column_names").stream()
          .filter(names -> names.size() == 1)
          .forEach(names -> inner.add(Ascii.toLowerCase(names.get(0).asText())));
    }
    node.forEach(
        child ->
            collectColumns(
                child,
                child.equals(node.path("expr")) ? inner : parameters,
                columns,
                parameterFields));
  }

  private static List<ArrayNode> selectColumns(List<ArrayNode> columns, String... qualifiers) {
    return columns.stream()
        .filter(
            column ->
                column.size() > qualifiers.length
                    && IntStream.range(0, qualifiers.length)
                        .allMatch(
                            index ->
                                Ascii.equalsIgnoreCase(
                                    column.get(index).asText(), qualifiers[index])))
        .toList();
  }

  /** Counts the tables that have {@code name}, and everything that has it as its alias. */
  private static long countRelations(JsonNode node, String name) {
    String alias = node.path("alias").asText();
    boolean hasName =
        Ascii.equalsIgnoreCase(alias.isEmpty() ? node.path("table_name").asText() : alias, name);
    return (hasName ? 1 : 0)
        + node.valueStream().mapToLong(child -> countRelations(child, name)).sum();
  }
}
