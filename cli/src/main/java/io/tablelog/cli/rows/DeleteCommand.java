package io.tablelog.cli.rows;

import io.tablelog.cli.table.DialectOption;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code delete} subcommand. */
@Command(
    name = "delete",
    description = "Delete the rows that satisfy a condition.",
    footer = "  tablelog delete tags --where \"seen < '2024-01-01'\" --writer-id expiry --batch 3")
public final class DeleteCommand extends JobCommand {
  @Option(
      names = "--where",
      required = true,
      paramLabel = "SQL",
      description = "The rows to delete.")
  private String condition;

  @Mixin private final DialectOption dialect = new DialectOption();

  @Mixin private final RedoOptions redo = new RedoOptions();

  @Override
  SqlDialect getDialect() {
    return dialect.getDialect();
  }

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.deleteRows(table, condition, redo.getPolicy());
  }
}
