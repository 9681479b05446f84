package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code drop-view} subcommand. */
@Command(name = "drop-view", description = "Drop a view.", footer = "  tablelog drop-view recent")
public final class DropViewCommand extends CatalogCommand {
  private record Result(String name, boolean dropped) {}

  @Parameters(paramLabel = "VIEW", description = "The view's name.")
  private String name;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    boolean dropped = catalog.dropView(name);
    printResult(
        new Result(name, dropped),
        dropped ? "Dropped view " + name + "." : "View " + name + " does not exist.");
  }
}
