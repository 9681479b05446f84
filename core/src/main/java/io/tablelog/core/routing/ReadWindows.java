package io.tablelog.core.routing;

import com.google.common.collect.MapMaker;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The read windows of one catalog. Each server has its own for each table, so a congested server
 * does not slow the reads from the others. Thread-safe.
 */
public final class ReadWindows {
  private record Key(String table, TableService service) {}

  private final Scheduler scheduler;
  private final Duration timeout;
  private final AtomicInteger waitingCapacity;
  private final Map<Key, ReadWindow> windows = new MapMaker().weakValues().makeMap();

  /** {@code maxWaitingCount} applies to all windows together. */
  public ReadWindows(Scheduler scheduler, Duration timeout, int maxWaitingCount) {
    this.scheduler = scheduler;
    this.timeout = timeout;
    this.waitingCapacity = new AtomicInteger(maxWaitingCount);
  }

  /** Returns the window that the handles of {@code table} with an equal {@code service} share. */
  public ReadWindow getWindow(String table, TableService service) {
    return windows.computeIfAbsent(
        new Key(table, service), key -> new ReadWindow(table, scheduler, timeout, waitingCapacity));
  }
}
