package io.tablelog.cli.rows;

import io.tablelog.cli.table.DialectOption;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.Job;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code overwrite} subcommand. */
@Command(
    name = "overwrite",
    description = "Replace the rows that satisfy a condition with the rows of files.",
    footer =
        "  tablelog overwrite tags vip.csv --where \"tag = 'vip'\" --writer-id backfill --batch 1")
public final class OverwriteCommand extends FileJobCommand {
  @Option(
      names = "--where",
      required = true,
      paramLabel = "SQL",
      description = "The rows to replace; 'true' for all. Every input row must satisfy it.")
  private String condition;

  @Mixin private final DialectOption dialect = new DialectOption();

  @Mixin private final RedoOptions redo = new RedoOptions();

  @Override
  SqlDialect getDialect() {
    return dialect.getDialect();
  }

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.overwriteRows(table, createSource(), condition, redo.getPolicy());
  }
}
