package io.tablelog.core.runtime;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The copies of puts and creates that have not ended, by key. Thread-safe. */
final class PendingPuts {
  private final Map<String, CompletableFuture<Void>> endsByKey = new ConcurrentHashMap<>();

  /** Runs {@code call}, and records each copy of {@code request} that it sends until that ends. */
  <T> CompletableFuture<T> trackCall(
      String key,
      Supplier<CompletableFuture<T>> request,
      Function<Supplier<CompletableFuture<T>>, CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Supplier<CompletableFuture<T>> sendCopy =
        () -> {
          // Recorded first, so that a copy which races with the result is either awaited or not
          // sent.
          CompletableFuture<Void> copyEnd = new CompletableFuture<>();
          CompletableFuture<Void> end = endsByKey.merge(key, copyEnd, CompletableFuture::allOf);
          var unused = end.thenRun(() -> endsByKey.remove(key, end));
          return (result.isDone() ? result : Futures.callOperation(request))
              .whenComplete((value, failure) -> copyEnd.complete(null));
        };
    Futures.observeOutcome(call.apply(sendCopy), result::complete, result::completeExceptionally);
    return result;
  }

  /**
   * Returns a future that completes when the recorded copies of {@code keys} have ended. It never
   * fails.
   */
  CompletableFuture<Void> awaitCopies(List<String> keys) {
    return CompletableFuture.allOf(
        keys.stream()
            .map(endsByKey::get)
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new));
  }
}
