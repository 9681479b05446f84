package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.cli.framework.RowPrinter;
import io.tablelog.cli.table.VersionOptions;
import io.tablelog.client.Catalog;
import io.tablelog.data.DataEngine;
import io.tablelog.data.query.QueryResult;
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
      new RowPrinter(getConsole(), getOptions().isJson())
          .printRows(result.getColumnNames(), result.iterator());
    }
  }
}
