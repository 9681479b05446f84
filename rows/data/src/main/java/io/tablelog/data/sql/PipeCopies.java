package io.tablelog.data.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Replaces the pipes that a query reads by temporary files. DuckDB reads a file each time that it
 * binds the query, and a pipe returns its bytes only once.
 */
final class PipeCopies {
  private final Session session;
  private final Map<Object, String> copiesByFileKey = new HashMap<>();

  private PipeCopies(Session session) {
    this.session = session;
  }

  /** Edits {@code query}, and returns whether it read a pipe. */
  static boolean replacePipes(Session session, JsonNode query) {
    PipeCopies copies = new PipeCopies(session);
    copies.visitNode(query);
    return !copies.copiesByFileKey.isEmpty();
  }

  /** Returns the file that a table name such as {@code 'a.csv'} or {@code a.csv} stands for. */
  static String getFileName(JsonNode table) {
    return String.join(
        ".", table.at("/qualified_name/path").valueStream().map(JsonNode::asText).toList());
  }

  private void visitNode(JsonNode node) {
    Optional<String> reader = ReadOnlyRules.findFileReader(node);
    if (reader.isPresent() && node.has("table_name")) {
      copyPipe(getFileName(node))
          .ifPresent(
              copy ->
                  ((ObjectNode) node)
                      .put("table_name", copy)
                      .putObject("qualified_name")
                      .putArray("path")
                      .add(copy));
    } else if (reader.isPresent() && !reader.get().equals("glob")) {
      replaceArgument(node.at("/function/arguments/0"));
    }
    node.forEach(this::visitNode);
  }

  private void replaceArgument(JsonNode argument) {
    JsonNode expression = argument.path("expression");
    if (expression.path("function_name").asText().equals("list_value")) {
      expression.path("arguments").forEach(this::replaceArgument);
      return;
    }
    evaluatePath(expression)
        .flatMap(this::copyPipe)
        .map(copy -> SqlParser.parseSelect(session, "SELECT " + Sql.quoteText(copy)))
        .ifPresent(
            select -> ((ObjectNode) argument).set("expression", select.at("/select_list/0")));
  }

  private Optional<String> evaluatePath(JsonNode expression) {
    if (expression.has("literal")) {
      return Optional.of(expression.at("/literal/text").asText());
    }
    if (expression.has("column_names")) {
      // A table function reads an identifier as a string.
      return Optional.of(expression.at("/column_names/0").asText());
    }
    if (!expression.has("class")
        || expression.findValue("column_names") != null
        || expression.findValue("subquery_type") != null) {
      return Optional.empty();
    }
    String sql = SqlParser.formatExpressions(session, List.of(expression));
    return Optional.ofNullable(session.queryTexts("SELECT " + sql).get(0));
  }

  /** Returns the path of a copy if {@code name} is neither a regular file nor a directory. */
  private Optional<String> copyPipe(String name) {
    Path path;
    BasicFileAttributes attributes;
    try {
      path = Path.of(name);
      attributes = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException | InvalidPathException e) {
      // The name is a pattern, or DuckDB reports the error.
      return Optional.empty();
    }
    return attributes.isOther()
        ? Optional.of(
            copiesByFileKey.computeIfAbsent(
                Objects.requireNonNullElse(attributes.fileKey(), path), unused -> copyFile(path)))
        : Optional.empty();
  }

  private String copyFile(Path path) {
    // The file name determines the format and the compression.
    Path copy = session.createDirectory().resolve(path.getFileName());
    try (InputStream input = Files.newInputStream(path)) {
      Files.copy(input, copy);
      return copy.toString();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot copy %s to %s: %s".formatted(path, copy, e), e);
    }
  }
}
