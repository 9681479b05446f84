package io.tablelog.cli.rows;

import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.Job;
import picocli.CommandLine.Command;

/** The {@code append} subcommand. */
@Command(
    name = "append",
    description = "Add the rows of files to a table, exactly once.",
    footer = {
      "  tablelog append tags rows.csv --writer-id loader --batch 7",
      "  tablelog append tags day/*.parquet --no-batch-id"
    })
public final class AppendCommand extends FileJobCommand {

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.appendRowsWithOwnLease(table, createSource());
  }
}
