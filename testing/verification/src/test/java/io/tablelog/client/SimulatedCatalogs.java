package io.tablelog.client;

import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.cleanup.AdoptedFiles;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gives the simulation the members of {@link AsyncCatalog} that take engine types. */
public final class SimulatedCatalogs {
  public static final Duration REQUEST_TIMEOUT = ClientSettings.DEFAULT_REQUEST_TIMEOUT;

  private SimulatedCatalogs() {}

  public static AsyncCatalog createCatalog(
      Scheduler scheduler,
      ObjectStore warehouse,
      ServerRouter router,
      String owner,
      Duration leaseTimeout,
      PartCache partCache) {
    return new AsyncCatalog(
        scheduler,
        warehouse,
        router,
        new ClientSettings(owner, leaseTimeout, REQUEST_TIMEOUT),
        partCache);
  }

  public static CompletableFuture<CleanupResult> cleanupTable(
      AsyncCatalog catalog, TableEngine engine, CleanupOptions options) {
    return catalog.cleanupTable(engine, options, AdoptedFiles.INACCESSIBLE);
  }

  public static CompletableFuture<Boolean> createView(AsyncCatalog catalog, String name) {
    return catalog.getViews().createView(new View(name, "duckdb", "SELECT 1", Map.of()));
  }

  public static CompletableFuture<Boolean> dropView(AsyncCatalog catalog, String name) {
    return catalog.getViews().dropView(name);
  }
}
