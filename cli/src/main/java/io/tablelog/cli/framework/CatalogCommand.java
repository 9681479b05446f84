package io.tablelog.cli.framework;

import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import java.util.List;
import java.util.function.Function;

/** A subcommand that works on the catalog which the global options name. */
public abstract class CatalogCommand extends BaseCommand {
  private volatile Runnable signalAction = () -> {};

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

    Catalog catalog = builder.build();
    // Closing the catalog releases the leases, whose pins would delay cleanup and erasure.
    Thread hook =
        new Thread(
            () -> {
              signalAction.run();
              closeCatalog(catalog);
            });
    try {
      Runtime.getRuntime().addShutdownHook(hook);
      runWithCatalog(catalog);
    } finally {
      closeCatalog(catalog);
      Processes.removeShutdownHook(hook);
    }
  }

  /** Sets what runs after SIGTERM or SIGINT, before the catalog closes. */
  protected final void setSignalAction(Runnable action) {
    signalAction = action;
  }

  /** The JVM halts when the hook returns, so that must wait for a closure by the main thread. */
  private synchronized void closeCatalog(Catalog catalog) {
    catalog.close();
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
