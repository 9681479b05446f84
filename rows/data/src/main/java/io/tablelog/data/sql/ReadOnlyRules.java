package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What a user's SQL may contain. DuckDB's SELECT can also write: a WITH clause can hold COPY or
 * DELETE, and table functions change settings, write files and run other SQL.
 */
final class ReadOnlyRules {
  static final Set<String> RANDOM_FUNCTIONS =
      Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

  /**
   * The other scalar functions that DuckDB marks as volatile, except {@code error}, and a macro for
   * one. A test compares them with DuckDB's catalog, which is too slow to read for each query.
   */
  static final Set<String> STATEFUL_FUNCTIONS =
      Set.of(
          "current_connection_id",
          "current_query",
          "current_query_id",
          "current_transaction_id",
          "currval",
          "nextval",
          "pg_sleep",
          "setseed",
          "setval",
          "sleep_ms",
          "stats",
          "vector_type",
          "write_log");

  /** Binds the SQL in its argument, which the syntax tree shows only as a string. */
  private static final String BINDING_FUNCTION = "json_serialize_plan";

  private static final String INTERNAL_FUNCTION_PREFIX = "__";

  private static final Set<String> QUERY_TYPES =
      Set.of("SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE", "CTE_NODE");

  private static final List<String> GENERATOR_FUNCTIONS =
      List.of(
          "generate_series",
          "json_each",
          "json_tree",
          "pg_timezone_names",
          "range",
          "repeat",
          "unnest");

  private static final List<String> FILE_FUNCTIONS =
      List.of(
          "glob",
          "parquet_file_metadata",
          "parquet_kv_metadata",
          "parquet_metadata",
          "parquet_scan",
          "parquet_schema",
          "read_blob",
          "read_csv",
          "read_csv_auto",
          "read_json",
          "read_json_auto",
          "read_json_objects",
          "read_ndjson",
          "read_ndjson_auto",
          "read_ndjson_objects",
          "read_parquet",
          "read_text");

  private static final String FILE_ACCESS_MESSAGE =
      "The SQL reads files through '%s', which requires DataEngine.Builder.setFileAccessAllowed(true)";

  private ReadOnlyRules() {}

  /**
   * Throws {@link IllegalArgumentException} unless all of the syntax tree is known only to read.
   */
  static void checkTree(JsonNode node, boolean fileAccessAllowed) {
    String type = node.path("type").asText();
    checkArgument(
        !node.has("cte_map") || QUERY_TYPES.contains(type),
        "Queries and conditions can only read, but the SQL contains %s",
        type.replace("_QUERY_NODE", ""));
    if (type.equals("TABLE_FUNCTION")) {
      String name = Ascii.toLowerCase(node.at("/function/function_name").asText());
      checkArgument(
          GENERATOR_FUNCTIONS.contains(name) || FILE_FUNCTIONS.contains(name),
          "Queries and conditions can only read, so the table function %s() is refused; expected one of %s",
          name,
          Iterables.concat(GENERATOR_FUNCTIONS, FILE_FUNCTIONS));
    }
    findFileReader(node)
        .ifPresent(name -> checkArgument(fileAccessAllowed, FILE_ACCESS_MESSAGE, name));
    String function = Ascii.toLowerCase(node.path("function_name").asText());
    checkArgument(
        !STATEFUL_FUNCTIONS.contains(function)
            && !function.equals(BINDING_FUNCTION)
            && !function.startsWith(INTERNAL_FUNCTION_PREFIX),
        "Queries and conditions can only read, so the function %s() is refused",
        function);
    node.forEach(child -> checkTree(child, fileAccessAllowed));
  }

  /** Returns the name of the function or table through which {@code node} itself reads files. */
  static Optional<String> findFileReader(JsonNode node) {
    if (node.path("type").asText().equals("TABLE_FUNCTION")) {
      return Optional.of(Ascii.toLowerCase(node.at("/function/function_name").asText()))
          .filter(FILE_FUNCTIONS::contains);
    }
    // DuckDB takes both 'keys.csv' and the qualified name keys.csv for a file.
    return Optional.ofNullable(node.get("table_name"))
        .map(JsonNode::asText)
        .filter(
            name ->
                node.at("/qualified_name/path").size() > 1
                    || CharMatcher.anyOf("./\\").matchesAnyOf(name));
  }
}
