package io.tablelog.client.internal.sequencing;

import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;

/**
 * The request timeout of one batch. It starts at the call, and again after a decision about an
 * earlier batch of the writer, or a wait for a reservation. Thread-safe.
 */
final class BatchDeadline {
  private final Scheduler scheduler;
  private final Duration timeout;
  private long startNanos;

  BatchDeadline(Scheduler scheduler, Duration timeout) {
    this.scheduler = scheduler;
    this.timeout = timeout;
    this.startNanos = scheduler.getNanoTime();
  }

  Duration getTimeout() {
    return timeout;
  }

  /** Is negative after the deadline. */
  synchronized Duration getRemainingTime() {
    return timeout.minusNanos(scheduler.getNanoTime() - startNanos);
  }

  synchronized void restartTimeout() {
    startNanos = scheduler.getNanoTime();
  }

  /** Takes over the last restart of the deadline of the writer's previous batch. */
  synchronized void extendTo(BatchDeadline previous) {
    synchronized (previous) {
      startNanos += Math.max(0, previous.startNanos - startNanos);
    }
  }
}
