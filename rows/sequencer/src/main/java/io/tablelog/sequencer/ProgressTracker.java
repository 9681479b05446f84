package io.tablelog.sequencer;

import com.google.common.base.Stopwatch;
import java.util.OptionalLong;

/**
 * Tells a slow sequencer from one that hangs. A step is a group's computation, or a request that
 * the table has answered. Thread-safe.
 */
final class ProgressTracker {
  private volatile OptionalLong lastStepNanos = OptionalLong.empty();

  /** Runs from the start of a group until a group commits, or the queue is empty. */
  private final Stopwatch commitWait = Stopwatch.createUnstarted();

  synchronized void startCommitWait() {
    if (!commitWait.isRunning()) {
      commitWait.start();
    }
  }

  synchronized void endCommitWait() {
    commitWait.reset();
  }

  void recordStep() {
    lastStepNanos = OptionalLong.of(System.nanoTime());
  }

  /** {@code sinceNanos} is a value of {@link System#nanoTime}. */
  boolean hasStepSince(long sinceNanos) {
    return lastStepNanos.orElse(sinceNanos) - sinceNanos > 0;
  }
}
