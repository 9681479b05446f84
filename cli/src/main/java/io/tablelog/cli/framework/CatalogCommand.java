package io.tablelog.cli.framework;

import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import java.util.List;
import java.util.function.Function;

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

  /** Prints {@code elements} as a JSON array, or one line for each. */
  protected final <T> void printList(List<T> elements, Function<T, String> formatLine) {
    if (getOptions().isJson()) {
      getConsole().printJsonArray(elements.iterator());
    } else {
      elements.stream().map(formatLine).forEach(getConsole()::printLine);
    }
  }
}
