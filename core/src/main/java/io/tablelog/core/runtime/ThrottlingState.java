package io.tablelog.core.runtime;

import java.time.Duration;

/** Whether a store has recently refused a request because of the request rate. Thread-safe. */
final class ThrottlingState {
  private static final long THROTTLING_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double REFUSAL_HALF_LIFE_NANOS = 10e9;
  private static final double MIN_PERSISTENT_REFUSAL_COUNT = 2.5;
  private static final long MAX_PERSISTENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Scheduler scheduler;
  private double decayedRefusalCount;
  private volatile long endNanos;

  ThrottlingState(Scheduler scheduler) {
    this.scheduler = scheduler;
    endNanos = scheduler.getNanoTime();
  }

  synchronized void recordThrottling() {
    decayedRefusalCount = countRecentRefusals() + 1;
    endNanos = scheduler.getNanoTime() + THROTTLING_PERIOD_NANOS;
  }

  synchronized boolean isPersistent() {
    return countRecentRefusals() >= MIN_PERSISTENT_REFUSAL_COUNT
        && scheduler.getNanoTime() - endNanos < MAX_PERSISTENCE_NANOS;
  }

  private double countRecentRefusals() {
    long ageNanos = scheduler.getNanoTime() - endNanos + THROTTLING_PERIOD_NANOS;
    return decayedRefusalCount * Math.pow(0.5, ageNanos / REFUSAL_HALF_LIFE_NANOS);
  }

  boolean isThrottling() {
    return scheduler.getNanoTime() - endNanos < 0;
  }
}
