package io.tablelog.core.part;

import com.google.common.collect.Maps;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * An asynchronous semaphore over the bytes of loads in progress, first-in, first-out within each
 * priority. Bulk loads leave a quarter of the limit free, so an interactive load rarely waits.
 *
 * <p>Each load belongs to a scope, which is one catalog, and all scopes share the limit. A scope is
 * stalled if none of its running loads succeeds during {@code stallTimeout} while loads wait. It
 * then has a separate limit until all of its loads have ended, so that an unresponsive store does
 * not block the catalogs of other stores.
 */
public final class LoadLimiter {
  /** A stall timeout far above the time of a read from a responsive store. */
  public static final Duration READ_STALL_TIMEOUT = Duration.ofSeconds(5);

  private record Load(
      Scope scope,
      long byteCount,
      CompletableFuture<Void> permit,
      CompletableFuture<Void> urgency) {}

  /** The loads that count against one limit. */
  private static final class Pool {
    final Map<Object, Load> interactiveWaiters = new LinkedHashMap<>();
    final Map<Object, Load> bulkWaiters = new LinkedHashMap<>();
    long activeByteCount;

    Map<Object, Load> getWaiters(LoadPriority priority) {
      return priority == LoadPriority.BULK ? bulkWaiters : interactiveWaiters;
    }
  }

  private final class Scope {
    Pool pool = sharedPool;
    int loadCount;
    long activeByteCount;

    /** Whether it had a running load when the stall timer started, and none has succeeded since. */
    boolean mayBeStalled;
  }

  private final long maxByteCount;
  private final long maxBulkByteCount;
  private final Duration stallTimeout;
  private final Pool sharedPool = new Pool();
  private final Map<String, Scope> scopes = new LinkedHashMap<>();
  private final Map<Object, Load> loads = new ConcurrentHashMap<>();
  private boolean hasStallTimer;

  public LoadLimiter(long maxByteCount, Duration stallTimeout) {
    this.maxByteCount = maxByteCount;
    this.stallTimeout = stallTimeout;
    maxBulkByteCount = maxByteCount - maxByteCount / 4;
  }

  /**
   * Starts {@code loader} now if it fits, and otherwise later on {@code scheduler}.
   *
   * @param key unique among the loads that have not completed
   * @param loader gets a future that completes when the load is or becomes interactive
   */
  public <T> CompletableFuture<T> runLoad(
      String scopeName,
      Object key,
      long byteCount,
      LoadPriority priority,
      Scheduler scheduler,
      Function<CompletableFuture<Void>, CompletableFuture<T>> loader) {
    CompletableFuture<Void> urgency = new CompletableFuture<>();
    if (priority == LoadPriority.INTERACTIVE) {
      urgency.complete(null);
    }
    Scope scope = retainScope(scopeName);
    // A load above the limit takes the whole share of bulk loads.
    Load load =
        new Load(scope, Math.min(byteCount, maxBulkByteCount), new CompletableFuture<>(), urgency);
    loads.put(key, load);
    updateQueues(scheduler, () -> scope.pool.getWaiters(priority).put(key, load));
    CompletableFuture<T> result =
        load.permit().isDone()
            ? Futures.callOperation(() -> loader.apply(urgency))
            : load.permit().thenComposeAsync(unused -> loader.apply(urgency), scheduler);
    return result.whenComplete(
        (value, failure) -> {
          loads.remove(key);
          updateQueues(scheduler, () -> releasePermit(scopeName, load, failure == null));
        });
  }

  /** Makes the load of {@code key} interactive, if there is one. */
  void raisePriority(Object key, Scheduler scheduler) {
    Load load = loads.get(key);
    if (load == null) {
      return;
    }
    load.urgency().complete(null);
    updateQueues(
        scheduler,
        () -> {
          Pool pool = load.scope().pool;
          if (pool.bulkWaiters.remove(key, load)) {
            pool.interactiveWaiters.put(key, load);
          }
        });
  }

  private synchronized Scope retainScope(String scopeName) {
    Scope scope = scopes.computeIfAbsent(scopeName, unused -> new Scope());
    scope.loadCount++;
    return scope;
  }

  private void releasePermit(String scopeName, Load load, boolean hasSucceeded) {
    Scope scope = load.scope();
    scope.activeByteCount -= load.byteCount();
    scope.pool.activeByteCount -= load.byteCount();
    if (hasSucceeded) {
      scope.mayBeStalled = false;
    }
    if (--scope.loadCount == 0) {
      scopes.remove(scopeName);
    }
  }

  /** Runs {@code update} under the lock, and then starts the loads that fit. */
  private void updateQueues(Scheduler scheduler, Runnable update) {
    List<Load> admitted = new ArrayList<>();
    synchronized (this) {
      update.run();
      for (Scope scope : scopes.values()) {
        admitWaiters(scope.pool.interactiveWaiters, maxByteCount, admitted);
        if (scope.pool.interactiveWaiters.isEmpty()) {
          admitWaiters(scope.pool.bulkWaiters, maxBulkByteCount, admitted);
        }
      }
      if (!hasStallTimer && isContended()) {
        hasStallTimer = true;
        scopes.values().forEach(scope -> scope.mayBeStalled = scope.activeByteCount > 0);
        scheduler.scheduleTask(
            stallTimeout, () -> updateQueues(scheduler, this::isolateStalledScopes));
      }
    }
    admitted.forEach(load -> load.permit().complete(null));
  }

  private boolean isContended() {
    return scopes.size() > 1
        && !(sharedPool.interactiveWaiters.isEmpty() && sharedPool.bulkWaiters.isEmpty());
  }

  private void isolateStalledScopes() {
    hasStallTimer = false;
    for (Scope scope : scopes.values()) {
      if (scope.mayBeStalled && scope.pool.equals(sharedPool)) {
        scope.pool = new Pool();
        scope.pool.activeByteCount = scope.activeByteCount;
        sharedPool.activeByteCount -= scope.activeByteCount;
        moveWaiters(scope, sharedPool.interactiveWaiters, scope.pool.interactiveWaiters);
        moveWaiters(scope, sharedPool.bulkWaiters, scope.pool.bulkWaiters);
      }
    }
  }

  private static void moveWaiters(Scope scope, Map<Object, Load> source, Map<Object, Load> target) {
    target.putAll(Maps.filterValues(source, load -> load.scope().equals(scope)));
    source.keySet().removeAll(target.keySet());
  }

  private static void admitWaiters(Map<Object, Load> waiters, long limit, List<Load> admitted) {
    for (Iterator<Load> queue = waiters.values().iterator(); queue.hasNext(); ) {
      Load load = queue.next();
      Scope scope = load.scope();
      if (scope.pool.activeByteCount + load.byteCount() > limit) {
        return;
      }
      queue.remove();
      scope.activeByteCount += load.byteCount();
      scope.pool.activeByteCount += load.byteCount();
      admitted.add(load);
    }
  }
}
