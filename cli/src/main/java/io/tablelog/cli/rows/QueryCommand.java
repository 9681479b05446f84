package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.tablelog.cli.framework.Json;
import io.tablelog.cli.table.VersionOptions;
import io.tablelog.client.Catalog;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Value;
import io.tablelog.data.DataEngine;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.query.QueryResult;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code query} subcommand. */
@Command(
    name = "query",
    description = "Run a SELECT statement (DuckDB SQL, in UTC) on one version of each table.",
    footer = {
      "  tablelog query \"SELECT tag, count(*) AS n FROM tags GROUP BY tag\"",
      "  tablelog query \"SELECT * FROM tags WHERE id = 7\" --version 12 --json"
    })
public final class QueryCommand extends EngineCommand {
  @Parameters(index = "0", paramLabel = "SQL", description = "The statement.")
  private String sql;

  @Mixin private final VersionOptions versionOptions = new VersionOptions();

  @Override
  void runWithEngine(Catalog catalog, DataEngine engine) {
    try (QueryResult result =
        runWithProgress(() -> engine.runQuery(catalog, sql, versionOptions::getSnapshot))) {
      checkArgument(
          !versionOptions.isSpecified() || !result.getScans().isEmpty(),
          "--version and --timestamp select a version of a table, but the query reads none");
      Iterator<List<@Nullable Object>> rows =
          Iterators.transform(result.iterator(), QueryCommand::convertValues);
      if (getOptions().isJson()) {
        List<String> keys = result.getColumnNames();
        getConsole().printJsonArray(Iterators.transform(rows, row -> createObject(keys, row)));
      } else {
        getConsole()
            .printTable(
                result.getColumnNames(), Iterators.transform(rows, QueryCommand::createCells));
      }
    }
  }

  private static Map<String, @Nullable Object> createObject(
      List<String> keys, List<@Nullable Object> row) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      object.put(keys.get(index), row.get(index));
    }
    return object;
  }

  private static List<Object> createCells(List<@Nullable Object> row) {
    List<Object> cells = new ArrayList<>();
    for (Object value : row) {
      boolean nested = value instanceof List || value instanceof Map;
      cells.add(
          nested
              ? Json.MAPPER.valueToTree(value).toString()
              : Objects.requireNonNullElse(value, "NULL"));
    }
    return cells;
  }

  private static List<@Nullable Object> convertValues(List<?> values) {
    List<@Nullable Object> converted = new ArrayList<>(values.size());
    values.forEach(value -> converted.add(convertValue(value)));
    return converted;
  }

  /** Gives binary values and timestamps the text that {@code append} reads. */
  private static @Nullable Object convertValue(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return Scalars.formatValue(Value.fromBytes(bytes), PrimitiveType.BINARY);
    }
    if (value instanceof LocalDateTime dateTime) {
      return dateTime.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }
    if (value instanceof Map<?, ?> map) {
      Map<String, @Nullable Object> entries = new LinkedHashMap<>();
      map.forEach(
          (key, entry) -> entries.put(String.valueOf(convertValue(key)), convertValue(entry)));
      return entries;
    }
    return value instanceof List<?> list ? convertValues(list) : value;
  }
}
