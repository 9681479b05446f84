package io.tablelog.enginebench;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Mean rates while calls became due.
 *
 * @param cores the cores that this machine's processes used, by role
 * @param requestsPerSecond the storage requests of all machines, by kind
 * @param uploadedBytesPerSecond their bodies, by the kind of key; empty with an earlier simulator
 * @param idleRequestsPerSecond the storage requests before the jobs started, if measured
 */
record ResourceUsage(
    Map<String, Double> cores,
    Map<String, Double> requestsPerSecond,
    Map<String, Double> uploadedBytesPerSecond,
    @Nullable Double idleRequestsPerSecond) {
  private static final double SECONDS_PER_MONTH = 30 * 24 * 3600;

  /** The list prices of S3 Standard in us-east-1. A DELETE is free. */
  private static final Map<String, Double> DOLLARS_PER_MILLION_REQUESTS =
      Map.of("GET", 0.4, "HEAD", 0.4, "PUT", 5.0, "CONDITIONAL_PUT", 5.0, "LIST", 5.0);

  public long getDollarsPerMonth() {
    return Math.round(computeMicrodollarsPerSecond() / 1e6 * SECONDS_PER_MONTH);
  }

  double computeMicrodollarsPerSecond() {
    return DOLLARS_PER_MILLION_REQUESTS.entrySet().stream()
        .mapToDouble(
            price -> price.getValue() * requestsPerSecond.getOrDefault(price.getKey(), 0.0))
        .sum();
  }
}
