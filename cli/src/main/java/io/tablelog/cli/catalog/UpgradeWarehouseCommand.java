package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;

/** The {@code upgrade-warehouse} subcommand. */
@Command(
    name = "upgrade-warehouse",
    description = {
      "Give the warehouse a catalog, for namespaces, renames, views and fast listings.",
      "First upgrade all servers. Tables stay where they are. A rerun records the tables that were created or dropped without the catalog."
    },
    footer = "  tablelog upgrade-warehouse")
public final class UpgradeWarehouseCommand extends CatalogCommand {
  private record Result(boolean upgraded) {}

  @Override
  protected void runWithCatalog(Catalog catalog) {
    boolean upgraded = catalog.upgradeWarehouse();
    printResult(
        new Result(upgraded),
        upgraded ? "The warehouse now has a catalog." : "The warehouse's catalog is up to date.");
  }
}
