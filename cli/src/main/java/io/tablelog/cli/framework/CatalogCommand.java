package io.tablelog.cli.framework;

import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;

/** A subcommand that works on the catalog which the global options name. */
public abstract class CatalogCommand extends BaseCommand {
  protected abstract void runWithCatalog(Catalog catalog) throws Exception;

  @Override
  protected final void runCommand() throws Exception {
    validateArguments();
    GlobalOptions options = getOptions();
    CatalogBuilder builder =
        Catalog.builder()
            .setWarehouse(options.requireWarehouse())
            .setEnvironment(options.getEnvironment())
            .setServers(options.getServers())
            .setRequestTimeout(options.getTimeout());

    try (Catalog catalog = builder.build()) {
      runWithCatalog(catalog);
    }
  }

  /** Throws {@link IllegalArgumentException} for bad usage, before any storage request. */
  protected void validateArguments() {}
}
