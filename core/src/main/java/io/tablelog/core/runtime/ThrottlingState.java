package io.tablelog.core.runtime;

import java.time.Duration;

/** Whether a store has recently refused a request because of the request rate. Thread-safe. */
final class ThrottlingState {
  private static final long THROTTLING_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private final Scheduler scheduler;
  private volatile long endNanos;

  ThrottlingState(Scheduler scheduler) {
    this.scheduler = scheduler;
    endNanos = scheduler.getNanoTime();
  }

  void recordThrottling() {
    endNanos = scheduler.getNanoTime() + THROTTLING_PERIOD_NANOS;
  }

  boolean isThrottling() {
    return scheduler.getNanoTime() - endNanos < 0;
  }
}
