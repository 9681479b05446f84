package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.log.TableFormats;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code upgrade} subcommand. */
@Command(
    name = "upgrade",
    description = {
      "Upgrade a table to format version 2 with the features of a new table, while jobs keep running.",
      "This cannot be undone. First upgrade all servers, and all clients that do more than append through a server."
    },
    footer = "  tablelog upgrade tags")
public final class UpgradeCommand extends CatalogCommand {
  private record Result(boolean upgraded, int formatVersion) {}

  @Parameters(paramLabel = "TABLE", description = "The table's name. It may have been dropped.")
  private String tableName;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    Result result = new Result(upgradeTable(catalog), TableFormats.CURRENT.getVersion());
    printResult(
        result,
        "Table %s %s has format version %d, with the features of a new table."
            .formatted(tableName, result.upgraded() ? "now" : "already", result.formatVersion()));
  }

  private boolean upgradeTable(Catalog catalog) {
    try {
      return catalog.loadTable(tableName).upgradeFormat();
    } catch (TableNotFoundException dropped) {
      return catalog.upgradeDroppedTable(tableName);
    }
  }
}
