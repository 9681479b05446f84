package io.tablelog.client.internal.connection;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.RenameRule;
import io.tablelog.core.engine.EngineMemory;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The engines that this process runs itself. A client of servers rarely needs them. */
public final class LocalEngines implements TableService {
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(1);

  /** A checkpoint loads much of the index, so a client leaves it to servers that return soon. */
  private static final int FALLBACK_CHECKPOINT_FACTOR = 4;

  private static final Supplier<EngineMemory> PROCESS_MEMORY =
      LazyValues.memoizeResult(
          () ->
              new EngineMemory(
                  SystemScheduler.getInstance(), EngineSettings.createDefault().cacheByteCount()));

  private final ObjectStore warehouse;
  private final EngineSettings settings;
  private final Scheduler scheduler;
  private @Nullable EnginePool pool;
  private boolean closed;

  public LocalEngines(ObjectStore warehouse, Scheduler scheduler, boolean hasServers) {
    this.warehouse = warehouse;
    this.scheduler = scheduler;
    EngineSettings defaults = EngineSettings.createDefault();
    int factor = hasServers ? FALLBACK_CHECKPOINT_FACTOR : 1;
    this.settings =
        defaults.withCheckpointInterval(
            factor * defaults.checkpointObjectCount(), factor * defaults.checkpointByteCount());
  }

  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    return Futures.callOperation(
        () -> {
          EnginePool engines = getPool();
          return new CatalogService(engines, engines.getCatalogLog(), RenameRule.ALLOW_ALL)
              .sendRequest(request, context);
        });
  }

  public synchronized EnginePool getPool() {
    checkState(!closed, "The catalog is closed");
    if (pool == null) {
      // The limits compare the times of one clock, and a test's scheduler may stop at any time.
      pool =
          scheduler instanceof SystemScheduler
              ? new EnginePool(warehouse, scheduler, settings, PROCESS_MEMORY.get())
              : new EnginePool(warehouse, scheduler, settings);
    }
    return pool;
  }

  /** Waits for running checkpoints: otherwise short-lived processes would never finish one. */
  public void close() {
    CompletableFuture<Void> finished;
    synchronized (this) {
      closed = true;
      finished = pool == null ? completedFuture(null) : pool.close();
    }
    Blocking.awaitOptionalWork(finished, CHECKPOINT_TIMEOUT);
  }
}
