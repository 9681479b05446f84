package io.tablelog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Prevents the starvation of a slow head read. A handle repeats a read whose answer is older than a
 * version that it has delivered, so faster reads or its own commits could invalidate every attempt.
 * Thread-safe.
 */
final class HeadReadGate {
  private final Executor executor;
  private volatile CompletableFuture<Void> opened = completedFuture(null);

  HeadReadGate(Executor executor) {
    this.executor = executor;
  }

  /** Starts {@code call} once the priority reads that are in progress now have ended. */
  <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<Void> current = opened;
    return current.isDone() ? call.get() : current.thenComposeAsync(unused -> call.get(), executor);
  }

  /** Starts {@code read} now, and delays new calls until it succeeds or fails. */
  <T> CompletableFuture<T> startPriorityRead(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    synchronized (this) {
      opened = opened.thenCompose(unused -> ended);
    }
    return Futures.callOperation(read).whenComplete((result, failure) -> ended.complete(null));
  }
}
