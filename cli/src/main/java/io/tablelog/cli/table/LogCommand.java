package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code log} subcommands. */
@Command(
    name = "log",
    description = "Inspect a table's log: 'log show TABLE VERSION'.",
    sortOptions = false,
    abbreviateSynopsis = true,
    synopsisSubcommandLabel = "COMMAND",
    commandListHeading = "%nCommands:%n",
    subcommands = LogCommand.Show.class)
public final class LogCommand {
  @Command(
      name = "show",
      description = "Show one log entry with its files.",
      footer = "  tablelog log show tags 12")
  static final class Show extends TableCommand {
    @Parameters(index = "1", paramLabel = "VERSION", description = "The entry's version.")
    private long version;

    @Override
    void runWithTable(Table table) {
      Snapshot head = table.getSnapshot();
      checkArgument(
          version >= head.getIncarnation() && version <= head.getVersion(),
          "Table %s has no version %s; its versions are %s to %s",
          table.getName(),
          version,
          head.getIncarnation(),
          head.getVersion());
      ChangeView change =
          ChangeView.describeChange(
              table,
              table.readChanges(version - 1, version, Predicates.alwaysTrue()).iterator().next());
      if (getOptions().isJson()) {
        getConsole().printJson(change);
      } else {
        printText(change);
      }
    }

    private void printText(ChangeView change) {
      CommitView commit = change.commit();
      printField("Version", commit.version() + ", in log object " + commit.logSequence());
      printField("Timestamp", commit.timestamp());
      printField("Operation", commit.operation());
      printOptionalField("Writer id", commit.writerId());
      printOptionalField("Batch", commit.batch());
      printOptionalField("Source id", commit.sourceId());
      printOptionalField("Principal", commit.principal());
      printOptionalField("Schema", commit.schema());
      if (!commit.members().isEmpty()) {
        getConsole().printLine("");
        getConsole()
            .printTable(
                MemberView.HEADER, commit.members().stream().map(MemberView::toCells).iterator());
      }
      List<List<Object>> rows = change.toRows();
      if (!rows.isEmpty()) {
        getConsole().printLine("");
        getConsole().printTable(ChangeView.HEADER, rows.iterator());
      }
    }

    private void printOptionalField(String label, @Nullable Object value) {
      if (value != null) {
        printField(label, value);
      }
    }
  }
}
