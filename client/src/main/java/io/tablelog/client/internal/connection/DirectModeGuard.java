package io.tablelog.client.internal.connection;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Denies the requests of a client that may send its token to no server, if the warehouse lists any.
 * Those requests would otherwise use storage directly, and bypass the access rules. Thread-safe.
 */
public final class DirectModeGuard {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(30);

  private final AsyncCatalog catalog;
  private final Scheduler scheduler;
  private @Nullable CompletableFuture<Void> lastCheck;
  private long lastCheckNanos;

  public DirectModeGuard(AsyncCatalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  /** Completes if a request may use storage directly, and otherwise fails. */
  public synchronized CompletableFuture<Void> prepareRequest() {
    long nowNanos = scheduler.getNanoTime();
    if (lastCheck == null
        || lastCheck.isCompletedExceptionally()
        || nowNanos - lastCheckNanos > CHECK_INTERVAL.toNanos()) {
      lastCheckNanos = nowNanos;
      lastCheck = checkNoServerIsListed();
    }
    return lastCheck;
  }

  /** Yields the listed servers. A failure, even a denial, must fail a request that has a token. */
  static CompletableFuture<List<String>> readRequiredAddresses(AsyncCatalog catalog) {
    return catalog
        .retryDuringOutage(() -> catalog.getCatalogLog().readState())
        .thenApply(CatalogState::getServerAddresses)
        .exceptionally(
            wrapped -> {
              Throwable failure = Futures.unwrapFailure(wrapped);
              throw new ServiceException(
                  failure instanceof TableUnavailableException
                      ? ServiceException.Code.STORAGE_UNAVAILABLE
                      : ServiceException.Code.INTERNAL,
                  "Cannot read the list of the servers that check this client's token: %s. The storage role must read and list the warehouse's catalog.log/. To do without it, set TABLELOG_SERVERS or the client's servers to their addresses, or to none for direct mode"
                      .formatted(failure.getMessage()),
                  failure);
            });
  }

  private CompletableFuture<Void> checkNoServerIsListed() {
    return readRequiredAddresses(catalog)
        .thenAccept(
            addresses -> {
              if (!addresses.isEmpty()) {
                throw new ServiceException(
                    ServiceException.Code.PERMISSION_DENIED,
                    "The warehouse lists servers, but this client cannot verify them before it sends its token."
                        + " Set TABLELOG_CA_FILE with TLS enabled, or set TABLELOG_SERVERS or the client's servers to their addresses, or to none for direct mode");
              }
            });
  }
}
