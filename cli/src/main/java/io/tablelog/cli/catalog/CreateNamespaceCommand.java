package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code create-namespace} subcommand. */
@Command(
    name = "create-namespace",
    description = "Create a namespace, whose tables are named NAMESPACE.NAME.",
    footer = "  tablelog create-namespace sales")
public final class CreateNamespaceCommand extends CatalogCommand {
  private record Result(String namespace, boolean created) {}

  @Parameters(paramLabel = "NAMESPACE", description = "The namespace's name.")
  private String namespace;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    boolean created = catalog.createNamespace(namespace);
    printResult(
        new Result(namespace, created),
        created
            ? "Created namespace " + namespace + "."
            : "Namespace " + namespace + " exists already.");
  }
}
