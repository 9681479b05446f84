package io.tablelog.bench.history;

import org.jspecify.annotations.Nullable;

/**
 * A scan that was answered.
 *
 * @param files the files returned, or null if the answer was that {@code version} has expired
 */
public record ReadCall(
    String clientId,
    Consistency consistency,
    FileQuery query,
    long sentNanos,
    long answeredNanos,
    long version,
    @Nullable FileDigest files) {

  /** Which versions the scan may return. */
  public enum Consistency {
    /** None older than any version that any client had seen. */
    LINEARIZABLE,
    /** None older than any version that this client had seen. */
    MONOTONIC,
    /** The version that the client named. */
    TIME_TRAVEL
  }

  /** Returns this call as sent {@code errorNanos} earlier, and answered as much later. */
  ReadCall widenTimes(long errorNanos) {
    return new ReadCall(
        clientId,
        consistency,
        query,
        sentNanos - errorNanos,
        answeredNanos + errorNanos,
        version,
        files);
  }
}
