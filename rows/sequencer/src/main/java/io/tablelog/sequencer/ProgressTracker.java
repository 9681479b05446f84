package io.tablelog.sequencer;

import java.util.OptionalLong;

/**
 * Tells a slow sequencer from one that hangs. A step is a group's computation, or a request that
 * the table has answered. Thread-safe.
 */
final class ProgressTracker {
  private volatile OptionalLong lastStepNanos = OptionalLong.empty();

  void recordStep() {
    lastStepNanos = OptionalLong.of(System.nanoTime());
  }

  /** {@code sinceNanos} is a value of {@link System#nanoTime}. */
  boolean hasStepSince(long sinceNanos) {
    return lastStepNanos.orElse(sinceNanos) - sinceNanos > 0;
  }
}
