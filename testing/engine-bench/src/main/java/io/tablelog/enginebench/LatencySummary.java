package io.tablelog.enginebench;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Percentiles of latencies. One that falls on a failed or unfinished call, or has no call, is null.
 */
record LatencySummary(
    int count,
    long failedCount,
    @Nullable Long p50Ms,
    @Nullable Long p90Ms,
    @Nullable Long p99Ms,
    @Nullable Long maxMs) {
  static LatencySummary summarizeLatencies(List<Double> latenciesMs) {
    List<Double> sorted = latenciesMs.stream().sorted().toList();
    return new LatencySummary(
        sorted.size(),
        sorted.stream().filter(latencyMs -> !Double.isFinite(latencyMs)).count(),
        findQuantile(sorted, 0.5),
        findQuantile(sorted, 0.9),
        findQuantile(sorted, 0.99),
        findQuantile(sorted, 1));
  }

  private static @Nullable Long findQuantile(List<Double> sorted, double quantile) {
    if (sorted.isEmpty()) {
      return null;
    }
    double latencyMs = sorted.get((int) Math.ceil(quantile * sorted.size()) - 1);
    return Double.isFinite(latencyMs) ? Math.round(latencyMs) : null;
  }
}
