package io.tablelog.cli.table;

import io.tablelog.client.Table;
import picocli.CommandLine.Command;

/** The {@code upgrade} subcommand. */
@Command(
    name = "upgrade",
    description = {
      "Upgrade a table to format version 2, while jobs keep running.",
      "This cannot be undone. First upgrade all servers, and all clients that do more than append through a server."
    },
    footer = "  tablelog upgrade tags")
public final class UpgradeCommand extends TableCommand {
  private record Result(boolean upgraded, int formatVersion) {}

  @Override
  void runWithTable(Table table) {
    Result result = new Result(table.upgradeFormat(), table.getSnapshot().getFormatVersion());
    printResult(
        result,
        "Table %s %s has format version %d."
            .formatted(
                table.getName(), result.upgraded() ? "now" : "already", result.formatVersion()));
  }
}
