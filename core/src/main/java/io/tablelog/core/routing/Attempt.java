package io.tablelog.core.routing;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.CancellableContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import java.time.Duration;
import java.util.Optional;

/** One copy of a request, on a server or in this process. Thread-safe. */
final class Attempt extends CancellableContext {
  private final Scheduler scheduler;
  private final long sentNanos;
  private final long deadlineNanos;
  private final boolean allowsWideScan;

  private volatile int window = RequestWindow.DEFAULT_SIZE;

  Attempt(Scheduler scheduler, long deadlineNanos, boolean allowsWideScan) {
    this.scheduler = scheduler;
    this.sentNanos = scheduler.getNanoTime();
    this.deadlineNanos = deadlineNanos;
    this.allowsWideScan = allowsWideScan;
  }

  long getSentNanos() {
    return sentNanos;
  }

  int getWindow() {
    return window;
  }

  @Override
  public Optional<Duration> findTimeout() {
    return Optional.of(Duration.ofNanos(deadlineNanos - scheduler.getNanoTime()));
  }

  @Override
  public void checkWideScan() {
    if (!allowsWideScan) {
      throw new ServiceException(
          Code.SERVER_UNAVAILABLE,
          "No server is reachable, and the plan needs a large part of the file index");
    }
  }

  @Override
  public void advertiseWindow(int requestCount) {
    window = requestCount;
  }
}
