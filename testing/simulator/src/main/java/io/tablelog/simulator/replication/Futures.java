package io.tablelog.simulator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Asynchronous control flow. */
public final class Futures {
  private Futures() {}

  /** Returns the results in order, or a failure if any of the futures fails. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the exception that a stage threw, without the wrapper that later stages add. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Returns a future that completes on {@code scheduler} when {@code nanoTime} reaches a value. */
  public static CompletableFuture<Void> waitUntil(
      ScheduledExecutorService scheduler, long deadlineNanos) {
    long delayNanos = deadlineNanos - System.nanoTime();
    if (delayNanos <= 0) {
      return completedFuture(null);
    }
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    var unused = scheduler.schedule(() -> elapsed.complete(null), delayNanos, TimeUnit.NANOSECONDS);
    return elapsed;
  }
}
