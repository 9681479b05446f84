package io.tablelog.storage.s3;

import java.time.Duration;

/**
 * The rate, in keys per second, at which one client deletes. S3 counts each key as a write, and
 * throttles commits too when a prefix exceeds its limit. So the rate falls after throttling, and
 * then grows with the cube of time, which tests the limit only about once a minute
 * (journal/decisions/throttling.md). Thread-safe.
 */
final class DeletionRate {
  /** 80% of the writes that S3 accepts on any prefix. */
  private static final double INITIAL_RATE = 2_800;

  private static final double MIN_RATE = 200;
  private static final double MAX_RATE = 100_000;
  private static final double DECREASE_FACTOR = 0.8;

  /** The time in which the rate grows by a quarter, before and after the first throttling. */
  private static final double INITIAL_GROWTH_SECONDS = 2;

  private static final double GROWTH_SECONDS = 60;

  /** Requests that were sent before a decrease may be throttled for this long after it. */
  private static final long DECREASE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** S3 repartitions, and other load changes, so an older estimate is discarded. */
  private static final long IDLE_RESET_NANOS = Duration.ofMinutes(1).toNanos();

  private double baseRate = INITIAL_RATE;
  private double growthSeconds = INITIAL_GROWTH_SECONDS;

  /** The time for which deletions have used the whole rate since {@code baseRate} was set. */
  private double busySeconds;

  private long nextSendNanos;
  private long nextDecreaseNanos;

  DeletionRate(long nowNanos) {
    nextSendNanos = nowNanos;
    nextDecreaseNanos = nowNanos;
  }

  /**
   * Reserves {@code keyCount} deletions, and returns the nanoseconds to wait before sending them.
   */
  synchronized long reserveKeys(int keyCount, long nowNanos) {
    if (nowNanos - nextSendNanos > IDLE_RESET_NANOS) {
      restartGrowth(INITIAL_RATE, INITIAL_GROWTH_SECONDS);
    }
    long waitNanos = Math.max(0, nextSendNanos - nowNanos);
    double seconds = keyCount / getRate();
    busySeconds += seconds;
    nextSendNanos = nowNanos + waitNanos + (long) (seconds * 1e9);
    return waitNanos;
  }

  synchronized void recordThrottling(long nowNanos) {
    if (nowNanos - nextDecreaseNanos >= 0) {
      nextDecreaseNanos = nowNanos + DECREASE_INTERVAL_NANOS;
      // Throttling reports the load of the past second, in which the rate may have grown much.
      busySeconds = Math.max(0, busySeconds - 1);
      restartGrowth(Math.max(MIN_RATE, DECREASE_FACTOR * getRate()), GROWTH_SECONDS);
    }
  }

  private double getRate() {
    return Math.min(MAX_RATE, baseRate * (1 + Math.pow(busySeconds / growthSeconds, 3) / 4));
  }

  private void restartGrowth(double rate, double seconds) {
    baseRate = rate;
    growthSeconds = seconds;
    busySeconds = 0;
  }
}
