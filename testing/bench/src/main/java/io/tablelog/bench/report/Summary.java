package io.tablelog.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.load.CallSample;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Latency percentiles by the nearest-rank method. A failed or unfinished call has infinite latency,
 * and a percentile that is infinite or undefined is null.
 *
 * @param perSecond the rate of the calls that finished
 */
public record Summary(
    long count,
    long failedCount,
    double perSecond,
    @JsonProperty("p50_ms") @Nullable Double p50Ms,
    @JsonProperty("p99_ms") @Nullable Double p99Ms,
    @Nullable Double maxMs) {

  /** Summarizes latencies, among which {@link CommitAttempt#NEVER} is infinite. */
  public static Summary summarizeLatencies(LongStream latencyNanos, double durationS) {
    long[] sorted = latencyNanos.sorted().toArray();
    long failedCount = Arrays.stream(sorted).filter(nanos -> nanos == CommitAttempt.NEVER).count();
    double perSecond =
        durationS > 0 ? Math.round((sorted.length - failedCount) / durationS * 100) / 100.0 : 0;
    return new Summary(
        sorted.length,
        failedCount,
        perSecond,
        getPercentileMs(sorted, 50),
        getPercentileMs(sorted, 99),
        getPercentileMs(sorted, 100));
  }

  static Summary summarizeCalls(Stream<CallSample> calls, double durationS) {
    return summarizeLatencies(calls.mapToLong(CallSample::getLatencyNanos), durationS);
  }

  private static @Nullable Double getPercentileMs(long[] sorted, long percent) {
    if (sorted.length == 0) {
      return null;
    }
    long nanos = sorted[(int) ((sorted.length * percent + 99) / 100) - 1];
    return nanos == CommitAttempt.NEVER ? null : Math.round(nanos / 1e4) / 100.0;
  }
}
