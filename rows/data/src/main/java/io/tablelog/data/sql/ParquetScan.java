package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A query's direct read of Parquet files. DuckDB 2.0.0 returns nulls for a page of strings that it
 * skips by the bounds in the page's header, so no filter may reach the scan of such a column.
 *
 * @param reference the item of a FROM clause
 * @param query the innermost query node around {@code reference}
 */
record ParquetScan(ObjectNode reference, JsonNode query) {
  private static final Pattern FILE_NAME =
      Pattern.compile("(?is).*\\.parquet(\\.gz|\\.zst)?(\\?.*)?");
  private static final Pattern FIXED_WIDTH_TYPE =
      Pattern.compile("BOOLEAN|\\w*INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL[(\\d,)]+|DATE|TIME[\\w ]*");
  private static final List<String> VIRTUAL_COLUMNS =
      List.of("filename", "file_row_number", "file_index");

  static boolean readsParquet(JsonNode node) {
    return ReadOnlyRules.findFileReader(node)
        .filter(
            name ->
                node.has("table_name")
                    ? FILE_NAME.matcher(PipeCopies.getFileName(node)).matches()
                    : name.equals("read_parquet") || name.equals("parquet_scan"))
        .isPresent();
  }

  /**
   * Replaces {@code reference} by an equivalent subquery that hides the bounds of variable-width
   * columns. Returns false, and changes nothing, if there is no such column.
   */
  boolean hideBounds(Session session) {
    ObjectNode reader = reference.deepCopy().put("alias", "").putNull("sample");
    reader.putArray("column_name_alias");
    String source =
        SqlParser.formatQuery(
                session, SqlParser.parseSelect(session, "SELECT 1").set("from_table", reader))
            .substring("SELECT 1 ".length());
    Map<String, String> types = session.describeQuery(source);
    if (types.values().stream().allMatch(FIXED_WIDTH_TYPE.asMatchPredicate())) {
      return false;
    }
    List<String> columns = new ArrayList<>();
    types.forEach(
        (name, type) -> {
          int index = columns.size();
          Set<Integer> hidden = FIXED_WIDTH_TYPE.matcher(type).matches() ? Set.of() : Set.of(index);
          columns.add(
              Sql.formatParquetColumn(index, /* isStruct= */ false, hidden)
                  + " AS "
                  + quoteName(name));
        });
    String alias = getAlias();
    for (String name : VIRTUAL_COLUMNS) {
      if (isReferenced(name)
          && Stream.concat(
                  types.keySet().stream(),
                  reference.path("column_name_alias").valueStream().map(JsonNode::asText))
              .noneMatch(name::equalsIgnoreCase)) {
        columns.add(name);
        checkExclusion(!isReferenced(alias) || types.containsKey(alias), name);
        query.forEach(clause -> excludeFromStars(clause, alias, name));
      }
    }

    String sql =
        "(SELECT %s %s AS scan(%s))"
            .formatted(String.join(", ", columns), source, Sql.formatPositionalNames(types.size()));
    reference
        .retain("sample", "column_name_alias")
        .put("type", "SUBQUERY")
        .put("alias", alias)
        .set("subquery", SqlParser.parseExpression(session, sql).path("subquery"));
    return true;
  }

  /** Returns the explicit alias, or the one that DuckDB would give the reader. */
  private String getAlias() {
    String alias = reference.path("alias").asText();
    if (!alias.isEmpty()) {
      return alias;
    }
    if (reference.has("function")) {
      return reference.at("/function/function_name").asText();
    }
    String name = PipeCopies.getFileName(reference);
    return CharMatcher.anyOf("*?[").matchesAnyOf(name)
        ? reference.path("table_name").asText()
        : Splitter.on('.')
            .omitEmptyStrings()
            .splitToList(name.replaceFirst("(?s).*[/\\\\]", ""))
            .get(0);
  }

  private boolean isReferenced(String name) {
    // The parser takes a reader's parameter, as in filename = 'path', for a column.
    Set<JsonNode> parameters = Sets.newIdentityHashSet();
    query.findParents("function").stream()
        .filter(node -> ReadOnlyRules.findFileReader(node).isPresent())
        .forEach(reader -> parameters.addAll(reader.findValues("column_names")));
    return query.findValues("column_names").stream()
            .filter(names -> !parameters.contains(names))
            .anyMatch(names -> Ascii.equalsIgnoreCase(names.path(names.size() - 1).asText(), name))
        || query.findValues("using_columns").stream()
            .flatMap(JsonNode::valueStream)
            .anyMatch(column -> Ascii.equalsIgnoreCase(column.asText(), name))
        // The call filename.lower() passes its qualifier as an argument.
        || query.findValuesAsText("schema").stream().anyMatch(name::equalsIgnoreCase);
  }

  /** In the subquery, a virtual column is an ordinary one, which a star would include. */
  private static void excludeFromStars(JsonNode node, String alias, String column) {
    if (node.has("cte_map")) {
      return;
    }
    String type = node.path("type").asText();
    checkExclusion(
        !type.matches("PIVOT|POSITIONAL_REFERENCE")
            && !node.path("ref_type").asText().equals("NATURAL"),
        column);
    String relation = node.path("relation_name").asText();
    if (type.equals("STAR") && (relation.isEmpty() || Ascii.equalsIgnoreCase(relation, alias))) {
      checkExclusion(!node.hasNonNull("expr"), column);
      node.withArrayProperty("qualified_exclude_list")
          .addObject()
          .put("table", alias)
          .put("column", column);
    }
    node.forEach(child -> excludeFromStars(child, alias, column));
  }

  private static void checkExclusion(boolean canExclude, String column) {
    checkArgument(
        canExclude,
        "The virtual column %s cannot be combined with NATURAL JOIN, PIVOT, COLUMNS(pattern), #n or a table as a value; select it in a subquery, or declare it as in read_parquet(..., filename = true)",
        column);
  }
}
