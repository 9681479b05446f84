package io.tablelog.cli.table;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.core.service.TableNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code tables} subcommand. */
@Command(
    name = "tables",
    description = "List the tables of the warehouse.",
    footer = "  tablelog tables --warehouse s3://bucket/warehouse")
public final class TablesCommand extends CatalogCommand {
  @Option(
      names = "--dropped",
      description = "List the dropped tables instead, with their directories.")
  private boolean listsDropped;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    if (listsDropped) {
      printList(
          catalog.listDroppedTables(),
          table -> table.name() + " " + TableNames.referToDirectory(table.directory()));
    } else {
      printList(catalog.listTables(), name -> name);
    }
  }
}
