package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import java.util.List;
import picocli.CommandLine.Command;

/** The {@code tables} subcommand. */
@Command(
    name = "tables",
    description = "List the tables of the warehouse.",
    footer = "  tablelog tables --warehouse s3://bucket/warehouse")
public final class TablesCommand extends CatalogCommand {
  @Override
  protected void runWithCatalog(Catalog catalog) {
    List<String> names = catalog.listTables();
    if (getOptions().isJson()) {
      getConsole().printJsonArray(names.iterator());
    } else {
      names.forEach(getConsole()::printLine);
    }
  }
}
