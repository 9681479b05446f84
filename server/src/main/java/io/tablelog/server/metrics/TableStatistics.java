package io.tablelog.server.metrics;

import com.google.common.base.Ascii;
import io.tablelog.core.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The recent activity of one table on this server. Thread-safe. */
public final class TableStatistics {
  private static final int SAMPLE_COUNT = 512;
  private static final int RATE_WINDOW_SECONDS = 10;
  private static final int REFUSAL_COUNT = 10;
  private static final int MAX_MESSAGE_LENGTH = 1000;

  /** A refused commit. */
  public record RecentRefusal(long timestampMs, String reason, String writerId, String message) {}

  /** The commits' rate over the last 10 seconds, and the latency of the last 512. */
  public record Summary(
      long commitCount,
      double commitsPerSecond,
      double commitP50Ms,
      double commitP99Ms,
      List<RecentRefusal> refusals) {}

  private final Scheduler scheduler;
  private final float[] latenciesMs = new float[SAMPLE_COUNT];
  private final long[] bucketSeconds = new long[RATE_WINDOW_SECONDS];
  private final long[] bucketCounts = new long[RATE_WINDOW_SECONDS];
  private final Deque<RecentRefusal> refusals = new ArrayDeque<>();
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

  synchronized void recordRefusal(String reason, String writerId, String message) {
    refusals.addFirst(
        new RecentRefusal(
            scheduler.getWallTime().toEpochMilli(),
            reason,
            writerId,
            Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...")));
    if (refusals.size() > REFUSAL_COUNT) {
      refusals.removeLast();
    }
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
        sorted[sorted.length * 99 / 100],
        List.copyOf(refusals));
  }
}
