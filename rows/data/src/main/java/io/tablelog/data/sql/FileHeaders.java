package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.tablelog.core.schema.Schema;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The headers of the CSV files in an expression's subqueries. A file without one would lose its
 * first row.
 */
final class FileHeaders {
  private final Map<String, Schema> headersByFile = new LinkedHashMap<>();

  void addHeader(String fileName, Schema header) {
    headersByFile.put(fileName, header);
  }

  /** Throws unless each header names a column of {@code table} or of {@code expression}. */
  void checkNames(Schema table, JsonNode expression) {
    Set<String> knownNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    table.getFields().forEach(field -> knownNames.add(field.name()));
    expression
        .findValues("column_names")
        .forEach(names -> names.forEach(name -> knownNames.add(name.asText())));
    headersByFile.forEach(
        (fileName, header) ->
            checkArgument(
                header.getFields().stream().anyMatch(field -> knownNames.contains(field.name())),
                "The first line of %s may be data, because it names no column of the table or the statement. Give the file a header, and select its columns by name",
                fileName));
  }
}
