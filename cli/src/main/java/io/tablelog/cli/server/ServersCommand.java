package io.tablelog.cli.server;

import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.client.Catalog;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code servers} subcommand. */
@Command(
    name = "servers",
    description = "List the servers that have registered in the warehouse.",
    footer = {"  tablelog servers", "  tablelog servers --remove c.example.com:7400"})
public final class ServersCommand extends CatalogCommand {
  @Option(
      names = "--remove",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "First remove these servers. One that still runs registers again.")
  private List<String> removedAddresses = List.of();

  @Override
  protected void runWithCatalog(Catalog catalog) {
    printList(
        removedAddresses.isEmpty()
            ? catalog.listServers()
            : catalog.removeServers(removedAddresses),
        address -> address);
  }
}
