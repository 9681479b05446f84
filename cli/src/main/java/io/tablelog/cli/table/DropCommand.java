package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code drop} subcommand. */
@Command(
    name = "drop",
    description = "Drop a table. 'cleanup' deletes its files after the retention period.",
    footer = "  tablelog drop tags")
public final class DropCommand extends CatalogCommand {
  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String tableName;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    Committed commit = catalog.dropTable(tableName);
    printResult(commit, "Dropped table " + tableName + " in version " + commit.version() + ".");
  }
}
