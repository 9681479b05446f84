package io.tablelog.server.request;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The bounds beyond which a server answers "overloaded" at once.
 *
 * @param maxPendingCount for the commits of all tables; reads get a quarter as many
 * @param maxBufferedByteCount for the requests and responses of each request class
 * @param maxRequestsPerSecond for each principal
 */
public record ServerLimits(
    int maxPendingCount, long maxBufferedByteCount, int maxRequestsPerSecond) {
  private static final int HEAP_BYTES_PER_PENDING_REQUEST = 32 << 10;

  /** One table's windows add up to a quarter of this, which a processor commits in about 0.4 s. */
  private static final long PENDING_REQUESTS_PER_PROCESSOR = 16_384;

  /** With fewer, log objects are too small to keep even one processor efficient. */
  private static final long MIN_PENDING_REQUEST_COUNT = 65_536;

  public ServerLimits {
    checkArgument(maxPendingCount > 0, "maxPendingCount=%s must be positive", maxPendingCount);
    checkArgument(
        maxBufferedByteCount > 0, "maxBufferedByteCount=%s must be positive", maxBufferedByteCount);
    checkArgument(
        maxRequestsPerSecond > 0, "maxRequestsPerSecond=%s must be positive", maxRequestsPerSecond);
  }

  /** Returns limits that fit this JVM's heap and processors. */
  public static ServerLimits computeDefaults() {
    Runtime runtime = Runtime.getRuntime();
    return new ServerLimits(
        (int)
            Math.min(
                Math.max(
                    MIN_PENDING_REQUEST_COUNT,
                    runtime.availableProcessors() * PENDING_REQUESTS_PER_PROCESSOR),
                runtime.maxMemory() / HEAP_BYTES_PER_PENDING_REQUEST),
        runtime.maxMemory() / 16,
        200_000);
  }
}
