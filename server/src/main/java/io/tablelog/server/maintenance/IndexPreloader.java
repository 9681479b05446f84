package io.tablelog.server.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.MapMaker;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.TableState;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the whole file index of a table once it is planned, if the cache has room for it. */
public final class IndexPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(IndexPreloader.class);

  /** Estimates of the cache that a file takes. In format version 1, it has all its statistics. */
  private static final int BYTES_PER_FILE = 50;

  private static final int VERSION_1_BYTES_PER_FILE = 150;
  private static final double MAX_CACHE_FILL = 0.8;

  private final EnginePool pool;
  private final Scheduler scheduler;
  private final Set<TableEngine> consideredEngines =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
  private CompletableFuture<Void> lastLoad = completedFuture(null);

  public IndexPreloader(EnginePool pool, Scheduler scheduler) {
    this.pool = pool;
    this.scheduler = scheduler;
  }

  /** Reports a plan that succeeded. */
  public void recordPlan(String table) {
    TableEngine engine = pool.getEngine(table);
    if (!consideredEngines.contains(engine) && consideredEngines.add(engine)) {
      queueLoad(engine);
    }
  }

  /** Tables load one after another, so that each sees the room that the earlier ones left. */
  private synchronized void queueLoad(TableEngine engine) {
    lastLoad =
        lastLoad
            .thenComposeAsync(unused -> loadIfRoom(engine), scheduler.getBackgroundExecutor())
            .exceptionally(
                failure -> {
                  LOG.atWarn()
                      .addKeyValue("table", engine.getName())
                      .addKeyValue("error", Futures.unwrapFailure(failure))
                      .log("The file index was not preloaded");
                  return null;
                });
  }

  private CompletableFuture<Void> loadIfRoom(TableEngine engine) {
    TableHeader header =
        engine.findState().map(TableState::getHeader).orElse(TableHeader.getDefaultInstance());
    long fileCount = header.getFileCount();
    int bytesPerFile = header.hasFormat() ? BYTES_PER_FILE : VERSION_1_BYTES_PER_FILE;
    PartCache cache = pool.getPartCache();
    boolean fits =
        cache.getByteCount() + fileCount * bytesPerFile <= cache.getMaxByteCount() * MAX_CACHE_FILL;
    return fileCount > 0 && fits ? engine.loadIndex() : completedFuture(null);
  }
}
