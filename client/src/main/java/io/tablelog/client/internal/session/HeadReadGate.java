package io.tablelog.client.internal.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Prevents the starvation of a slow head read. A handle repeats a read whose answer is older than a
 * version that it has delivered, so faster reads or its own commits could invalidate every attempt.
 * Thread-safe.
 */
final class HeadReadGate {
  /** From this repetition of a read on, the handle's other calls wait for it. */
  private static final int PRIORITY_REPETITION_NUMBER = 3;

  /**
   * Enough for a repetition that receives only changes. It doubles whenever it proves too short, so
   * a slow read ends, and a stalled one delays no commit for long.
   */
  private static final Duration INITIAL_ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final Duration requestTimeout;
  private volatile CompletableFuture<Void> readsAllowed = completedFuture(null);
  private volatile CompletableFuture<Void> acknowledgementsAllowed = completedFuture(null);

  HeadReadGate(Scheduler scheduler, Duration requestTimeout) {
    this.scheduler = scheduler;
    this.requestTimeout = requestTimeout;
  }

  /** A read that has to wait gets one request timeout for the wait and the read together. */
  <T> CompletableFuture<T> startRead(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Void> allowed = readsAllowed;
    if (allowed.isDone()) {
      return read.get();
    }
    Executor executor = scheduler.getReadCallbackExecutor();
    CompletableFuture<T> result = allowed.thenComposeAsync(unused -> read.get(), executor);
    Runnable failRead =
        () ->
            result.completeExceptionally(
                new TableUnavailableException(
                    "A read did not end within the request timeout of %d ms, because it waited for a slow read of the same table handle"
                        .formatted(requestTimeout.toMillis()),
                    new TimeoutException()));
    Scheduler.Cancellable deadline =
        scheduler.scheduleTask(requestTimeout, () -> executor.execute(failRead));
    return result.whenComplete((value, failure) -> deadline.cancelTask());
  }

  <T> CompletableFuture<T> acknowledgeCommit(Supplier<CompletableFuture<T>> acknowledgement) {
    CompletableFuture<Void> allowed = acknowledgementsAllowed;
    return allowed.isDone()
        ? acknowledgement.get()
        : allowed.thenComposeAsync(
            unused -> acknowledgement.get(), scheduler.getCommitCallbackExecutor());
  }

  /** Starts {@code read}, which includes any further repetitions. */
  <T> CompletableFuture<T> repeatRead(int repetitionNumber, Supplier<CompletableFuture<T>> read) {
    if (repetitionNumber < PRIORITY_REPETITION_NUMBER) {
      return read.get();
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<Void> delayed =
        scheduler.completeAfter(
            INITIAL_ACKNOWLEDGEMENT_DELAY.multipliedBy(
                1L << (repetitionNumber - PRIORITY_REPETITION_NUMBER)));
    synchronized (this) {
      readsAllowed = readsAllowed.thenCompose(unused -> ended);
      acknowledgementsAllowed =
          acknowledgementsAllowed.thenCompose(unused -> ended.runAfterEither(delayed, () -> {}));
    }
    return Futures.callOperation(read).whenComplete((result, failure) -> ended.complete(null));
  }
}
