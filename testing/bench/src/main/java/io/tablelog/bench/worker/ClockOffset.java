package io.tablelog.bench.worker;

/** Bounds on the coordinator's clock minus a worker's clock. */
record ClockOffset(long minNanos, long maxNanos) {
  static final ClockOffset UNKNOWN = new ClockOffset(Long.MIN_VALUE, Long.MAX_VALUE);

  /**
   * Narrows the bounds with a worker's {@code readingNanos}, which was taken between the
   * coordinator's {@code sentNanos} and {@code receivedNanos}.
   */
  ClockOffset addReading(long sentNanos, long readingNanos, long receivedNanos) {
    return new ClockOffset(
        Math.max(minNanos, sentNanos - readingNanos),
        Math.min(maxNanos, receivedNanos - readingNanos));
  }

  long getMidpointNanos() {
    return minNanos + (maxNanos - minNanos) / 2;
  }

  /** Returns the largest error that remains after the worker adds {@code correctionNanos}. */
  long getMaxErrorNanos(long correctionNanos) {
    return Math.max(Math.abs(minNanos - correctionNanos), Math.abs(maxNanos - correctionNanos));
  }
}
