package io.tablelog.cli.rows;

import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.Job;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code upsert} subcommand. */
@Command(
    name = "upsert",
    description = "Insert, update or delete rows by primary key, in the order of the files.",
    footer = {
      "  tablelog upsert tags changes.csv --writer-id tagger --batch 7",
      "  tablelog upsert tags events.jsonl --operation-column op --no-batch-id"
    })
public final class UpsertCommand extends FileJobCommand {
  @Option(
      names = "--operation-column",
      paramLabel = "COLUMN",
      description = "A column of the files. A row with the value d there deletes its key.")
  private @Nullable String operationColumn;

  @Option(
      names = "--allow-ignored-changes",
      description =
          "Let rows omit columns that a sequence column orders. Late rows are ignored as a whole.")
  private boolean allowsIgnoredChanges;

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.upsertRowsWithOwnSequencer(
        table, createSource(), operationColumn, allowsIgnoredChanges);
  }
}
