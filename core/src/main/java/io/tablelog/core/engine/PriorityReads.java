package io.tablelog.core.engine;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Shares a warehouse's {@link ObjectStore#findPriorityView priority view} among its tables. A
 * table's limit grows with its waiting commits, so a thousand quiet tables leave the view's queue
 * short for a busy one. Thread-safe.
 */
final class PriorityReads {
  private static final int BASE_READ_COUNT = 32;

  private final HedgingObjectStore view;
  private final AtomicInteger readCount = new AtomicInteger();

  PriorityReads(HedgingObjectStore view) {
    this.view = view;
  }

  boolean isPersistentlyThrottled() {
    return view.isPersistentlyThrottled();
  }

  /** Returns whether a table with {@code commitCount} waiting commits may start another read. */
  boolean admitsRead(int commitCount) {
    return commitCount > 0 && readCount.get() < BASE_READ_COUNT + commitCount;
  }

  <T> CompletableFuture<T> sendRead(
      String table, Function<ObjectStore, CompletableFuture<T>> read) {
    readCount.incrementAndGet();
    CompletableFuture<T> result =
        Futures.callOperation(() -> read.apply(new PrefixedObjectStore(view, table)));
    var unused = result.whenComplete((value, failure) -> readCount.decrementAndGet());
    return result;
  }
}
