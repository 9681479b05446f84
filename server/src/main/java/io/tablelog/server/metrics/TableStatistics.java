package io.tablelog.server.metrics;

import io.tablelog.core.runtime.Scheduler;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The recent activity of one table on this server. Thread-safe. */
public final class TableStatistics {
  private static final int SAMPLE_COUNT = 512;
  private static final int RATE_WINDOW_SECONDS = 10;

  /**
   * The commits' rate over the last 10 seconds, and the latency of the last 512 commits and of the
   * last 512 batches for the sequencer.
   */
  public record Summary(
      long commitCount,
      double commitsPerSecond,
      double commitP50Ms,
      double commitP99Ms,
      double batchP50Ms,
      double batchP99Ms) {}

  private final Scheduler scheduler;
  private final float[] latenciesMs = new float[SAMPLE_COUNT];
  private final float[] batchLatenciesMs = new float[SAMPLE_COUNT];
  private final long[] bucketSeconds = new long[RATE_WINDOW_SECONDS];
  private final long[] bucketCounts = new long[RATE_WINDOW_SECONDS];
  private long commitCount;
  private long batchCount;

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

  /** A batch's latency includes its wait in the sequencer, unlike that of its group's commit. */
  synchronized void recordBatch(long latencyNanos) {
    batchLatenciesMs[(int) (batchCount++ % SAMPLE_COUNT)] = latencyNanos / 1e6f;
  }

  public synchronized Summary summarizeStatistics() {
    double nowSeconds = scheduler.getNanoTime() / 1e9;
    long oldestSecond = (long) nowSeconds - RATE_WINDOW_SECONDS + 1;
    long recentCount =
        IntStream.range(0, RATE_WINDOW_SECONDS)
            .filter(index -> bucketSeconds[index] >= oldestSecond)
            .mapToLong(index -> bucketCounts[index])
            .sum();
    float[] commits = sortSamples(latenciesMs, commitCount);
    float[] batches = sortSamples(batchLatenciesMs, batchCount);
    return new Summary(
        commitCount,
        recentCount / (nowSeconds - oldestSecond),
        commits[commits.length / 2],
        commits[commits.length * 99 / 100],
        batches[batches.length / 2],
        batches[batches.length * 99 / 100]);
  }

  private static float[] sortSamples(float[] samples, long recordedCount) {
    float[] sorted =
        Arrays.copyOf(samples, (int) Math.max(1, Math.min(recordedCount, SAMPLE_COUNT)));
    Arrays.sort(sorted);
    return sorted;
  }
}
