package io.tablelog.core.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What travels with one attempt of a request, beside its message: the deadline, the cancellation,
 * and the limits that its receiver applies. Implementations are thread-safe.
 */
public interface RequestContext {
  /** The context of a process's own requests, which have no deadline and no limits. */
  RequestContext NONE = new RequestContext() {};

  /** Returns a context that only limits one call to {@code timeout}. */
  static RequestContext createWithTimeout(Duration timeout) {
    return new RequestContext() {
      @Override
      public Optional<Duration> findTimeout() {
        return Optional.of(timeout);
      }
    };
  }

  /** Returns the time until the request's deadline, if it has one. */
  default Optional<Duration> findTimeout() {
    return Optional.empty();
  }

  /** Returns whether the caller no longer waits. A cancelled commit may still land. */
  default boolean isCancelled() {
    return false;
  }

  /** Runs {@code listener} when the request is cancelled, or now if it has been. */
  default void addCancellationListener(Runnable listener) {}

  /** Throws a {@link ServiceException} if the request is cancelled. */
  default void checkCancellation() {
    if (isCancelled()) {
      throw ServiceException.createCancellation();
    }
  }

  /** Returns the key by which clients get equal shares of a server. */
  default String getClient() {
    return "";
  }

  /** Returns a future that completes when the request may run as a scan, or is cancelled. */
  default CompletableFuture<Void> admitScan() {
    return completedFuture(null);
  }

  /** Throws a {@link ServiceException} if the request may not load a large part of an index. */
  default void checkWideScan() {}

  /** Tells the sender how many requests of this class and table it may have in progress. */
  default void advertiseWindow(int requestCount) {}
}
