package io.tablelog.server.metrics;

import io.tablelog.core.runtime.Scheduler;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The recent activity of one table on this server. Thread-safe. */
public final class TableStatistics {
  private static final int SAMPLE_COUNT = 512;
  private static final int RATE_WINDOW_SECONDS = 10;

  /** The commits' rate over the last 10 seconds, and the latency of the last 512. */
  public record Summary(
      long commitCount, double commitsPerSecond, double commitP50Ms, double commitP99Ms) {}

  private final Scheduler scheduler;
  private final float[] latenciesMs = new float[SAMPLE_COUNT];
  private final long[] bucketSeconds = new long[RATE_WINDOW_SECONDS];
  private final long[] bucketCounts = new long[RATE_WINDOW_SECONDS];
  private long commitCount;

  TableStatistics(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void recordCommit(long latencyNanos) {
    latenciesMs[(int) (commitCount++ % SAMPLE_COUNT)] = latencyNanos / 1e6f;
    long second = TimeUnit.NANOSECONDS.toSeconds(scheduler.getNanoTime());
    int index = Math.floorMod(second, RATE_WINDOW_SECONDS);
    bucketCounts[index] = bucketSeconds[index] == second ? bucketCounts[index] + 1 : 1;
    bucketSeconds[index] = second;
  }

  public synchronized Summary summarizeStatistics() {
    double nowSeconds = scheduler.getNanoTime() / 1e9;
    long oldestSecond = (long) nowSeconds - RATE_WINDOW_SECONDS + 1;
    long recentCount =
        IntStream.range(0, RATE_WINDOW_SECONDS)
            .filter(index -> bucketSeconds[index] >= oldestSecond)
            .mapToLong(index -> bucketCounts[index])
            .sum();
    float[] sorted =
        Arrays.copyOf(latenciesMs, (int) Math.max(1, Math.min(commitCount, SAMPLE_COUNT)));
    Arrays.sort(sorted);
    return new Summary(
        commitCount,
        recentCount / (nowSeconds - oldestSecond),
        sorted[sorted.length / 2],
        sorted[sorted.length * 99 / 100]);
  }
}
