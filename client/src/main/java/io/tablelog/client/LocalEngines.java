package io.tablelog.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The engines that this process runs itself. A client of servers rarely needs them. */
final class LocalEngines {
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(1);

  private final ObjectStore warehouse;
  private final Scheduler scheduler;
  private @Nullable EnginePool pool;
  private boolean closed;

  LocalEngines(ObjectStore warehouse, Scheduler scheduler) {
    this.warehouse = warehouse;
    this.scheduler = scheduler;
  }

  synchronized EnginePool getPool() {
    checkState(!closed, "The catalog is closed");
    if (pool == null) {
      pool = new EnginePool(warehouse, scheduler, EngineSettings.createDefault());
    }
    return pool;
  }

  /** Waits for running checkpoints: otherwise short-lived processes would never finish one. */
  void close() {
    CompletableFuture<Void> finished;
    synchronized (this) {
      closed = true;
      finished = pool == null ? completedFuture(null) : pool.shutDown();
    }
    Blocking.awaitOptionalWork(finished, CHECKPOINT_TIMEOUT);
  }
}
