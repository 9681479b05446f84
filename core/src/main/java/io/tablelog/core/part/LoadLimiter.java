package io.tablelog.core.part;

import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * An asynchronous semaphore over the bytes of loads in progress, first-in, first-out within each
 * priority. Bulk loads leave a quarter of the limit free, so an interactive load rarely waits.
 */
public final class LoadLimiter {
  private record Waiter(long byteCount, CompletableFuture<Void> permit) {}

  private final long maxByteCount;
  private final long maxBulkByteCount;
  private final Map<Object, Waiter> interactiveWaiters = new LinkedHashMap<>();
  private final Map<Object, Waiter> bulkWaiters = new LinkedHashMap<>();
  private final Map<Object, CompletableFuture<Void>> urgencies = new ConcurrentHashMap<>();
  private long activeByteCount;

  public LoadLimiter(long maxByteCount) {
    this.maxByteCount = maxByteCount;
    maxBulkByteCount = maxByteCount - maxByteCount / 4;
  }

  /**
   * Starts {@code load} now if it fits, and otherwise later on {@code executor}.
   *
   * @param key unique among the loads that have not completed
   * @param load gets a future that completes when the load is or becomes interactive
   */
  public <T> CompletableFuture<T> runLoad(
      Object key,
      long byteCount,
      LoadPriority priority,
      Executor executor,
      Function<CompletableFuture<Void>, CompletableFuture<T>> load) {
    CompletableFuture<Void> urgency = new CompletableFuture<>();
    if (priority == LoadPriority.INTERACTIVE) {
      urgency.complete(null);
    }
    urgencies.put(key, urgency);
    // A load above the limit takes the whole share of bulk loads.
    Waiter waiter = new Waiter(Math.min(byteCount, maxBulkByteCount), new CompletableFuture<>());
    updateQueues(
        () -> (priority == LoadPriority.BULK ? bulkWaiters : interactiveWaiters).put(key, waiter));
    CompletableFuture<T> result =
        waiter.permit().isDone()
            ? Futures.callOperation(() -> load.apply(urgency))
            : waiter.permit().thenComposeAsync(unused -> load.apply(urgency), executor);
    return result.whenComplete(
        (value, failure) -> {
          urgencies.remove(key);
          updateQueues(() -> activeByteCount -= waiter.byteCount());
        });
  }

  /** Makes the load of {@code key} interactive, if there is one. */
  void raisePriority(Object key) {
    CompletableFuture<Void> urgency = urgencies.get(key);
    if (urgency != null) {
      urgency.complete(null);
    }
    updateQueues(
        () -> {
          Waiter waiter = bulkWaiters.remove(key);
          if (waiter != null) {
            interactiveWaiters.put(key, waiter);
          }
        });
  }

  /** Runs {@code update} under the lock, and then starts the loads that fit. */
  private void updateQueues(Runnable update) {
    List<Waiter> admitted = new ArrayList<>();
    synchronized (this) {
      update.run();
      admitWaiters(interactiveWaiters, maxByteCount, admitted);
      if (interactiveWaiters.isEmpty()) {
        admitWaiters(bulkWaiters, maxBulkByteCount, admitted);
      }
    }
    admitted.forEach(waiter -> waiter.permit().complete(null));
  }

  private void admitWaiters(Map<Object, Waiter> waiters, long limit, List<Waiter> admitted) {
    for (Iterator<Waiter> queue = waiters.values().iterator(); queue.hasNext(); ) {
      Waiter waiter = queue.next();
      if (activeByteCount + waiter.byteCount() > limit) {
        return;
      }
      queue.remove();
      activeByteCount += waiter.byteCount();
      admitted.add(waiter);
    }
  }
}
