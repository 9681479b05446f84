package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Prevents the starvation of a slow head read. A handle repeats a read whose answer is older than
 * one that it has delivered, so on a changing table faster reads could invalidate every attempt.
 * Thread-safe.
 */
final class HeadReadGate {
  private final Executor executor;
  private volatile CompletableFuture<Void> opened = completedFuture(null);

  HeadReadGate(Executor executor) {
    this.executor = executor;
  }

  /** Starts {@code read} once the priority reads that are in progress now have ended. */
  <T> CompletableFuture<T> startRead(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Void> current = opened;
    return current.isDone() ? read.get() : current.thenComposeAsync(unused -> read.get(), executor);
  }

  /** Starts {@code read} now, and delays new reads until it succeeds or fails. */
  <T> CompletableFuture<T> startPriorityRead(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    synchronized (this) {
      opened = opened.thenCompose(unused -> ended);
    }
    return Futures.callOperation(read).whenComplete((result, failure) -> ended.complete(null));
  }
}
