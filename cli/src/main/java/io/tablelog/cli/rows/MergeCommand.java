package io.tablelog.cli.rows;

import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.Job;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code merge} subcommand. */
@Command(
    name = "merge",
    description = "Update the rows whose key is in the files, and insert the others.",
    footer = {
      "  tablelog merge tags updates.parquet --on id --writer-id nightly --batch 20250131",
      "  tablelog merge tags updates.csv --on tag,id --reserve 10s --no-batch-id"
    })
public final class MergeCommand extends FileJobCommand {
  @Option(
      names = "--on",
      required = true,
      split = ",",
      paramLabel = "COLUMN",
      description = "The key columns. Include the partition columns to read fewer files.")
  private List<String> keyColumns;

  @Option(
      names = "--omitted-as-null",
      order = 69,
      description = "Set a column to null where a JSON line omits it and another line has it.")
  private boolean omittedAsNull;

  @Mixin private final RedoOptions redo = new RedoOptions();

  @Override
  boolean isOmittedAsNull() {
    return omittedAsNull;
  }

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.mergeRows(
        table, createSource(), keyColumns.stream().map(String::strip).toList(), redo.getPolicy());
  }
}
