package io.tablelog.cli.rows;

import static java.util.stream.Collectors.joining;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.revert.RevertResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code revert} subcommand. */
@Command(
    name = "revert",
    description = "Undo the row changes of one commit, and keep those of later commits.",
    footer = "  tablelog revert tags --version 12")
public final class RevertCommand extends EngineCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Option(
      names = "--version",
      required = true,
      paramLabel = "N",
      description = "The commit to undo. A rerun changes nothing.")
  private long version;

  @Option(
      names = "--all-batches",
      description = "Also revert a version in which several batches were committed together.")
  private boolean includesAllBatches;

  @Override
  void runWithEngine(Catalog catalog, DataEngine engine) {
    RevertResult result =
        runWithProgress(
            () -> engine.revertVersion(catalog.loadTable(tableName), version, includesAllBatches));
    if (result.undone()) {
      getConsole()
          .printMessage(
              "warning: a restore or another revert undid this revert, which cannot be repeated");
    }
    String batches =
        result.revertedBatches().stream().map(RevertCommand::describeBatch).collect(joining(", "));
    printResult(
        result,
        result.duplicate()
            ? "Already committed as version " + result.version() + "; nothing changed."
            : "Committed version %d: reverted version %d (%s)."
                .formatted(result.version(), version, batches));
  }

  private static String describeBatch(BatchId batch) {
    return batch.isGenerated()
        ? "no batch id"
        : "writer " + batch.writerId() + ", batch " + batch.batchNumber();
  }
}
