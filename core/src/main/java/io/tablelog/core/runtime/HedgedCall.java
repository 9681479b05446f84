package io.tablelog.core.runtime;

import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One idempotent storage request, sent again when it is slow or fails, until a copy succeeds. */
final class HedgedCall<T> {
  /** No copy is sent after this time. Copies in flight run to the store's own timeout. */
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(5);

  private static final Duration INITIAL_BACKOFF = Duration.ofMillis(10);
  private static final Duration MAXIMUM_BACKOFF = Duration.ofMillis(320);
  private static final int MAXIMUM_IN_FLIGHT_COUNT = 4;

  private final Scheduler scheduler;
  private final HedgeDelay hedgeDelay;
  private final Duration transferTime;
  private final Supplier<CompletableFuture<T>> request;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final long startNanos;

  private int inFlightCount;
  private Duration backoff = INITIAL_BACKOFF;
  private Scheduler.@Nullable Cancellable timer;

  HedgedCall(
      Scheduler scheduler,
      HedgeDelay hedgeDelay,
      Duration transferTime,
      Supplier<CompletableFuture<T>> request) {
    this.scheduler = scheduler;
    this.hedgeDelay = hedgeDelay;
    this.transferTime = transferTime;
    this.request = request;
    this.startNanos = scheduler.getNanoTime();
  }

  CompletableFuture<T> startCall() {
    sendCopy();
    return result;
  }

  private void sendCopy() {
    synchronized (this) {
      if (result.isDone() || inFlightCount == MAXIMUM_IN_FLIGHT_COUNT) {
        return;
      }
      inFlightCount++;
      if (canRetry()) {
        scheduleCopy(
            hedgeDelay.getDelay().plus(transferTime).multipliedBy(1L << (inFlightCount - 1)));
      }
    }
    long sentNanos = scheduler.getNanoTime();
    Futures.observeOutcome(
        Futures.callOperation(request),
        value -> completeCall(value, sentNanos),
        this::handleFailure);
  }

  private void completeCall(T value, long sentNanos) {
    hedgeDelay.recordLatency(scheduler.getNanoTime() - sentNanos - transferTime.toNanos());
    cancelTimer();
    result.complete(value);
  }

  private void handleFailure(Throwable failure) {
    boolean retryable = failure instanceof StorageException storage && storage.isRetryable();
    synchronized (this) {
      inFlightCount--;
      if (retryable && canRetry() && !result.isDone()) {
        scheduleCopy(backoff.plus(scheduler.drawJitter(backoff)).dividedBy(2));
        backoff = backoff.compareTo(MAXIMUM_BACKOFF) < 0 ? backoff.multipliedBy(2) : backoff;
        return;
      }
      if (retryable && inFlightCount > 0) {
        return;
      }
      cancelTimer();
    }
    result.completeExceptionally(failure);
  }

  private boolean canRetry() {
    return scheduler.getNanoTime() - startNanos < RETRY_PERIOD.toNanos();
  }

  private synchronized void scheduleCopy(Duration delay) {
    cancelTimer();
    timer = scheduler.scheduleTask(delay, this::sendCopy);
  }

  private synchronized void cancelTimer() {
    if (timer != null) {
      timer.cancelTask();
    }
  }
}
