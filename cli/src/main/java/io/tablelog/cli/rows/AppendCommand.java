package io.tablelog.cli.rows;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.service.TableNames;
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
  Job prepareJob(Catalog catalog, DataEngine engine, String name) {
    // With servers, the upload would be the first storage request, which takes 0.1 s longer.
    var unused =
        catalog
            .getObjectStore()
            .headObject(
                TableNames.parseDirectoryReference(name)
                    .orElseGet(() -> TableNames.normalizeName(name)));
    return super.prepareJob(catalog, engine, name);
  }

  @Override
  Job createJob(DataEngine engine, Table table) {
    return engine.appendRowsWithOwnLease(table, createSource());
  }
}
