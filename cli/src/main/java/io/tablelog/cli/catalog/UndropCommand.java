package io.tablelog.cli.catalog;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code undrop} subcommand. */
@Command(
    name = "undrop",
    description =
        "Bring back a dropped table within its retention period, with its rows and batch ids.",
    footer = "  tablelog undrop tags")
public final class UndropCommand extends CatalogCommand {
  @Parameters(
      paramLabel = "TABLE",
      description = "The dropped table's name, or a DIRECTORY/ from 'tables --dropped'.")
  private String name;

  @Override
  protected void runWithCatalog(Catalog catalog) {
    Committed commit = catalog.undropTable(name);
    printResult(commit, "Undropped table %s in version %d.".formatted(name, commit.version()));
  }
}
