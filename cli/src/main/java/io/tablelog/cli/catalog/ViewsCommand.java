package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;

/** The {@code views} subcommand. */
@Command(
    name = "views",
    description = "List the views of the warehouse. With --json, also print their queries.",
    footer = "  tablelog views")
public final class ViewsCommand extends CatalogCommand {

  @Override
  protected void runWithCatalog(Catalog catalog) {
    if (getOptions().isJson()) {
      getConsole()
          .printJsonArray(
              catalog.listViews().stream()
                  .flatMap(name -> catalog.findView(name).stream())
                  .iterator());
    } else {
      catalog.listViews().forEach(getConsole()::printLine);
    }
  }
}
