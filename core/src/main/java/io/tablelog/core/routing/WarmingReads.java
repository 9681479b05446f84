package io.tablelog.core.routing;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException.Code;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one table's reads, which load it on a recovering server while a warm server still
 * answers. The recovery lasts as long as the copies are much slower, or fail before they can load
 * the table. Thread-safe.
 */
final class WarmingReads {
  /** Enough that the copies include the rare reads that need the whole index. */
  private static final int MAX_PENDING_COUNT = 8;

  private static final Duration MAX_LAG = Duration.ofSeconds(1);
  private static final int MAX_EXTENSION_COUNT = 60;

  /** How long consecutive failed copies extend a recovery. */
  static final Duration MAX_FAILURE_PERIOD = Duration.ofMinutes(5);

  /** A failure after a longer time without one starts a new period. */
  private static final Duration MAX_FAILURE_GAP = Duration.ofSeconds(30);

  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private boolean isFailing;
  private long firstFailureNanos;
  private long lastFailureNanos;

  /** Sends a copy of {@code original}, whose answer is ignored, unless too many are pending. */
  <R> void sendCopy(
      Scheduler scheduler,
      ServerMonitor server,
      CompletableFuture<R> original,
      Supplier<CompletableFuture<R>> send) {
    if (permits.tryAcquire()) {
      CompletableFuture<R> copy =
          Futures.callOperation(send)
              .whenComplete(
                  (response, failure) -> {
                    permits.release();
                    if (recordOutcome(failure, scheduler.getNanoTime())) {
                      server.extendRecovery();
                    }
                  });
      var unused = original.thenRun(() -> watchCopy(scheduler, server, copy, 0));
    }
  }

  /** Returns whether the outcome of a copy extends the recovery. */
  private synchronized boolean recordOutcome(@Nullable Throwable failure, long nowNanos) {
    if (!isFailing || nowNanos - lastFailureNanos > MAX_FAILURE_GAP.toNanos()) {
      firstFailureNanos = nowNanos;
    }
    lastFailureNanos = nowNanos;
    isFailing =
        failure != null
            && (RoutedCall.hasCode(failure, Code.STORAGE_UNAVAILABLE)
                || RoutedCall.hasCode(failure, Code.OVERLOADED));
    return isFailing && nowNanos - firstFailureNanos < MAX_FAILURE_PERIOD.toNanos();
  }

  private static void watchCopy(
      Scheduler scheduler, ServerMonitor server, CompletableFuture<?> copy, int extensionCount) {
    if (copy.isDone() || extensionCount == MAX_EXTENSION_COUNT) {
      return;
    }
    scheduler.scheduleTask(
        MAX_LAG,
        () -> {
          if (!copy.isDone()) {
            server.extendRecovery();
            watchCopy(scheduler, server, copy, extensionCount + 1);
          }
        });
  }
}
