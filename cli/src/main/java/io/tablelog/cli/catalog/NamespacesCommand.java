package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;

/** The {@code namespaces} subcommand. */
@Command(
    name = "namespaces",
    description = "List the namespaces of the warehouse.",
    footer = "  tablelog namespaces")
public final class NamespacesCommand extends CatalogCommand {

  @Override
  protected void runWithCatalog(Catalog catalog) {
    printList(catalog.listNamespaces(), namespace -> namespace);
  }
}
