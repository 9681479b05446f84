package io.tablelog.core.part;

import io.tablelog.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** An asynchronous first-in, first-out semaphore over the bytes of loads in progress. */
final class LoadLimiter {
  private record Waiter(long byteCount, CompletableFuture<Void> permit) {}

  private final long maxByteCount;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long activeByteCount;

  LoadLimiter(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Starts {@code load} now if it fits, and otherwise later on {@code executor}. */
  <T> CompletableFuture<T> runLoad(
      long byteCount, Executor executor, Supplier<CompletableFuture<T>> load) {
    // A load above the limit runs alone.
    Waiter waiter = new Waiter(Math.min(byteCount, maxByteCount), new CompletableFuture<>());
    CompletableFuture<T> result =
        acquirePermit(waiter)
            ? Futures.callOperation(load)
            : waiter.permit().thenComposeAsync(unused -> load.get(), executor);
    return result.whenComplete(
        (value, failure) ->
            releasePermit(waiter).forEach(admitted -> admitted.permit().complete(null)));
  }

  private synchronized boolean acquirePermit(Waiter waiter) {
    if (waiters.isEmpty() && activeByteCount + waiter.byteCount() <= maxByteCount) {
      activeByteCount += waiter.byteCount();
      return true;
    }
    waiters.add(waiter);
    return false;
  }

  private synchronized List<Waiter> releasePermit(Waiter finished) {
    activeByteCount -= finished.byteCount();
    List<Waiter> admitted = new ArrayList<>();
    while (!waiters.isEmpty() && activeByteCount + waiters.element().byteCount() <= maxByteCount) {
      activeByteCount += waiters.element().byteCount();
      admitted.add(waiters.remove());
    }
    return admitted;
  }
}
