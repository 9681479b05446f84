package io.tablelog.cli.server;

import static com.google.common.base.Preconditions.checkArgument;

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
    List<String> listed = catalog.listServers();
    for (String address : removedAddresses) {
      checkArgument(
          listed.contains(address),
          "--remove=%s is not among the listed servers %s",
          address,
          listed);
    }
    printList(
        removedAddresses.isEmpty() ? listed : catalog.removeServers(removedAddresses),
        address -> address);
  }
}
