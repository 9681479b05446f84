package io.tablelog.client.internal.support;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Treats a client's own uses of storage like its requests: each is retried until {@code timeout},
 * and completes on a thread whose callbacks may block.
 */
public record StorageCalls(Scheduler scheduler, Duration timeout) {
  /** The store backs off between its own attempts. A jitter of the same length is added. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  public <T> CompletableFuture<T> callForRead(Supplier<CompletableFuture<T>> operation) {
    return startCall(operation, scheduler.getReadCallbackExecutor());
  }

  public <T> CompletableFuture<T> callForCommit(Supplier<CompletableFuture<T>> operation) {
    return startCall(operation, scheduler.getCommitCallbackExecutor());
  }

  /** Like {@link #callForCommit}, for a single request, which is abandoned at the timeout. */
  public <T> CompletableFuture<T> callWithDeadline(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = callForCommit(request).copy();
    Runnable failCall =
        () ->
            result.completeExceptionally(
                new StorageException(
                    "Storage did not answer within the request timeout of %d ms"
                        .formatted(timeout.toMillis()),
                    true));
    Scheduler.Cancellable timer =
        scheduler.scheduleTask(
            timeout, () -> scheduler.getCommitCallbackExecutor().execute(failCall));
    return result.whenComplete((value, failure) -> timer.cancelTask());
  }

  private <T> CompletableFuture<T> startCall(
      Supplier<CompletableFuture<T>> operation, Executor callbackExecutor) {
    CompletableFuture<T> result = runAttempt(operation, scheduler.getNanoTime());
    return result.isDone()
        ? result
        : result.whenCompleteAsync((value, failure) -> {}, callbackExecutor);
  }

  private <T> CompletableFuture<T> runAttempt(
      Supplier<CompletableFuture<T>> operation, long startNanos) {
    return Futures.recoverFailure(
        Futures.callOperation(operation),
        StorageException.class,
        failure -> {
          Duration delay = RETRY_DELAY.plus(scheduler.drawJitter(RETRY_DELAY));
          boolean hasTime =
              delay.plusNanos(scheduler.getNanoTime() - startNanos).compareTo(timeout) < 0;
          return failure.isRetryable() && hasTime
              ? scheduler
                  .completeAfter(delay)
                  .thenComposeAsync(
                      unused -> runAttempt(operation, startNanos), scheduler.getUrgentExecutor())
              : CompletableFuture.failedFuture(failure);
        });
  }
}
