package io.tablelog.client.internal.connection;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;

/** Lets a server use the client's code on its own engines. */
public final class ServiceCatalogs {
  private ServiceCatalogs() {}

  /** Returns a catalog that sends its requests to {@code service}. The caller closes it. */
  public static AsyncCatalog openCatalog(
      Scheduler scheduler, ObjectStore warehouse, TableService service, Duration requestTimeout) {
    return new AsyncCatalog(
        scheduler,
        warehouse,
        service,
        new ClientSettings("server", ClientSettings.DEFAULT_LEASE_TIMEOUT, requestTimeout));
  }
}
