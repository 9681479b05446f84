package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code drop-namespace} subcommand. */
@Command(
    name = "drop-namespace",
    description = "Drop a namespace that has no table and no view.",
    footer = "  tablelog drop-namespace sales")
public final class DropNamespaceCommand extends CatalogCommand {
  private record Result(String namespace, boolean dropped) {}

  @Parameters(paramLabel = "NAMESPACE", description = "The namespace's name.")
  private String namespace;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    boolean dropped = catalog.dropNamespace(namespace);
    printResult(
        new Result(namespace, dropped),
        dropped
            ? "Dropped namespace " + namespace + "."
            : "Namespace " + namespace + " does not exist.");
  }
}
