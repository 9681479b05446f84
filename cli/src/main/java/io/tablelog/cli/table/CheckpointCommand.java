package io.tablelog.cli.table;

import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.framework.ProgressReporter;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.maintenance.TableRepair;
import picocli.CommandLine.Command;

/** The {@code checkpoint} subcommand. */
@Command(
    name = "checkpoint",
    description = "Summarize the log now. Committers also do so by themselves.",
    footer = "  tablelog checkpoint tags")
public final class CheckpointCommand extends TableCommand {
  private record Result(boolean written, long checkpointSequence, long version) {}

  @Override
  Table loadTable(Catalog catalog, String name) {
    try {
      return catalog.loadTable(name);
    } catch (TablelogException failure) {
      if (failure instanceof TableUnavailableException
          || !new TableRepair(catalog, name).acceptLogTruncation()) {
        throw failure;
      }
      getConsole().printMessage("Accepted the loss of the newest log objects of " + name + ".");
      return catalog.loadTable(name);
    }
  }

  @Override
  void runWithTable(Table table) {
    boolean written =
        ProgressReporter.runWithProgress(
            getConsole(), "writing the checkpoint", table::writeCheckpoint);
    Snapshot head = table.getSnapshot();
    printResult(
        new Result(written, head.getCheckpointSequence(), head.getVersion()),
        (written ? "Wrote a checkpoint" : "Found a checkpoint")
            + " that covers "
            + formatCount(head.getCheckpointSequence(), "log object")
            + ".");
  }
}
