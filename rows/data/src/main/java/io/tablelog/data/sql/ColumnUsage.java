package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds a superset of the columns that a statement reads, from its syntax tree alone. */
final class ColumnUsage {
  /** These nodes read columns without naming them. {@code count(*)} has no STAR node. */
  private static final Set<String> IMPLICIT_NODE_TYPES =
      Set.of("STAR", "POSITIONAL_REFERENCE", "PIVOT", "SHOW_REF");

  private final Set<String> referencedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> valueNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> relationNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private boolean hasImplicitReference;

  ColumnUsage(JsonNode statement) {
    visitNode(statement);
  }

  List<Field> findUsedColumns(Schema schema) {
    // As a value, the name of a table is a struct of all its columns.
    return hasImplicitReference || valueNames.stream().anyMatch(relationNames::contains)
        ? schema.getFields()
        : schema.getFields().stream()
            .filter(field -> referencedNames.contains(field.name()))
            .toList();
  }

  private void visitNode(JsonNode node) {
    if (node.isTextual()) {
      referencedNames.add(node.asText());
    }
    String type = node.path("type").asText();
    hasImplicitReference |=
        IMPLICIT_NODE_TYPES.contains(type) || node.path("ref_type").asText().equals("NATURAL");
    switch (type) {
      case "BASE_TABLE" -> {
        relationNames.add(node.path("table_name").asText());
        relationNames.add(node.path("alias").asText());
        relationNames.remove("");
        hasImplicitReference |= !node.path("column_name_alias").isEmpty();
      }
      case "COLUMN_REF" -> {
        JsonNode names = node.path("column_names");
        valueNames.add(names.path(names.size() - 1).asText());
      }
      // The call t.to_json() passes its qualifier as an argument.
      case "FUNCTION" -> {
        valueNames.add(node.path("schema").asText());
        node.at("/qualified_name/path").forEach(name -> valueNames.add(name.asText()));
      }
      default -> {}
    }
    node.forEach(this::visitNode);
  }
}
