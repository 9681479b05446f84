package io.tablelog.core.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Delays an idle loop's first object while a burst arrives. Otherwise the burst's first request
 * would take an object alone, and all others would wait for two. Only a table that has recently had
 * a burst is delayed, and a busy loop never is. Confined to the loop's executor.
 */
final class BurstGathering {
  /** A burst brings this many requests to an idle loop before its first object exists. */
  private static final int BURST_REQUEST_COUNT = 16;

  private static final Duration BURST_MEMORY = Duration.ofMinutes(5);

  /** The longest delay is the time to create one object, and it has this many steps. */
  private static final int STEP_COUNT = 12;

  private final Scheduler scheduler;
  private final Executor loop;

  private long expectsBurstUntilNanos;
  private boolean firstObjectPending;
  private long arrivalCount;

  BurstGathering(Scheduler scheduler, Executor loop) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.expectsBurstUntilNanos = scheduler.getNanoTime();
  }

  void recordArrival() {
    if (++arrivalCount == BURST_REQUEST_COUNT && firstObjectPending) {
      expectsBurstUntilNanos = scheduler.getNanoTime() + BURST_MEMORY.toNanos();
    }
  }

  void recordAttemptEnd() {
    firstObjectPending = false;
  }

  /** Returns a future that completes when the loop, which one request has woken, should start. */
  CompletableFuture<Void> gatherRequests(Duration attemptTime) {
    arrivalCount = 1;
    firstObjectPending = true;
    if (expectsBurstUntilNanos - scheduler.getNanoTime() <= 0) {
      return completedFuture(null);
    }
    long endNanos = scheduler.getNanoTime() + attemptTime.toNanos();
    return Futures.repeatStep(() -> waitOneStep(attemptTime.dividedBy(STEP_COUNT), endNanos));
  }

  /** A step costs each waiting request its length, and saves each arrival one object's time. */
  private CompletableFuture<Boolean> waitOneStep(Duration step, long endNanos) {
    long waitingCount = arrivalCount;
    return scheduler
        .completeAfter(step)
        .thenApplyAsync(
            unused ->
                (arrivalCount - waitingCount) * STEP_COUNT >= waitingCount
                    && scheduler.getNanoTime() - endNanos < 0,
            loop);
  }
}
