package io.tablelog.client;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;

/** The engines that this process runs itself, created on first use. */
final class LocalEngines {
  private final ObjectStore warehouse;
  private final Scheduler scheduler;

  LocalEngines(ObjectStore warehouse, Scheduler scheduler) {
    this.warehouse = warehouse;
    this.scheduler = scheduler;
  }

  @SuppressWarnings("DoNotCallSuggester")
  TableService getPool() {
    throw new UnsupportedOperationException("No engine yet for " + warehouse + " on " + scheduler);
  }

  void close() {}
}
