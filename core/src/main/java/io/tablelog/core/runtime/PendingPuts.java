package io.tablelog.core.runtime;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The copies of unconditional writes that have not ended, by key. Thread-safe. */
final class PendingPuts {
  private final Map<String, CompletableFuture<Void>> endsByKey = new ConcurrentHashMap<>();

  /** Records {@code copy} until it ends, and returns it. */
  CompletableFuture<Void> trackCopy(String key, CompletableFuture<Void> copy) {
    CompletableFuture<Void> end =
        endsByKey.merge(key, copy.exceptionally(failure -> null), CompletableFuture::allOf);
    var unused = end.thenRun(() -> endsByKey.remove(key, end));
    return copy;
  }

  /**
   * Returns a future that completes when the recorded copies of {@code key} have ended. It never
   * fails.
   */
  CompletableFuture<Void> awaitCopies(String key) {
    return endsByKey.getOrDefault(key, CompletableFuture.completedFuture(null));
  }
}
