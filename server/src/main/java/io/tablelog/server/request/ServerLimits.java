package io.tablelog.server.request;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The bounds beyond which a server answers "overloaded" at once.
 *
 * @param maxPendingCount for commits, and separately for all other requests
 * @param maxBufferedByteCount for large requests and responses in transit
 * @param maxRequestsPerSecond for each principal
 */
public record ServerLimits(
    int maxPendingCount, long maxBufferedByteCount, int maxRequestsPerSecond) {
  private static final int HEAP_BYTES_PER_PENDING_REQUEST = 64 << 10;

  public ServerLimits {
    checkArgument(maxPendingCount > 0, "maxPendingCount=%s must be positive", maxPendingCount);
    checkArgument(
        maxBufferedByteCount > 0, "maxBufferedByteCount=%s must be positive", maxBufferedByteCount);
    checkArgument(
        maxRequestsPerSecond > 0, "maxRequestsPerSecond=%s must be positive", maxRequestsPerSecond);
  }

  /** Returns limits that fit this JVM's heap. */
  public static ServerLimits computeDefaults() {
    long heapByteCount = Runtime.getRuntime().maxMemory();
    return new ServerLimits(
        (int) Math.min(50_000, heapByteCount / HEAP_BYTES_PER_PENDING_REQUEST),
        heapByteCount / 8,
        200_000);
  }
}
