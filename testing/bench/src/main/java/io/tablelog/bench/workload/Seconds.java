package io.tablelog.bench.workload;

import java.time.Duration;

/** Converts the times of a workload file. */
public final class Seconds {
  private Seconds() {}

  public static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }

  public static Duration toDuration(double seconds) {
    return Duration.ofNanos(toNanos(seconds));
  }
}
