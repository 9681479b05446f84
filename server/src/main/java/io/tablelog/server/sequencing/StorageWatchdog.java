package io.tablelog.server.sequencing;

import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.server.request.Readiness;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a sequencer that cannot reach its store from one that is only busy. Pings cannot, because
 * they need no storage. Thread-safe.
 */
final class StorageWatchdog implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(5);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final RateLimiter startLimiter = RateLimiter.create(1.0 / PROBE_INTERVAL.toSeconds());
  private boolean isProbing;
  private boolean isClosed;

  /** The start of the probes, or the last commit since then. */
  private long progressNanos;

  StorageWatchdog(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Probes the store until it answers. */
  void startProbing() {
    synchronized (this) {
      if (isProbing || !startLimiter.tryAcquire()) {
        return;
      }
      isProbing = true;
      recordCommit();
    }
    sendProbe();
  }

  synchronized void recordCommit() {
    progressNanos = scheduler.getNanoTime();
  }

  synchronized boolean hasOutage() {
    return isProbing && scheduler.getNanoTime() - progressNanos > OUTAGE_TIMEOUT.toNanos();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
  }

  /** A refusal is an answer too. It fails each batch at once, which moves its client. */
  private void sendProbe() {
    // The timeout comes first, so that the probes go on after any Error.
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    scheduler.scheduleTask(OUTAGE_TIMEOUT, () -> isAnswered.complete(false));
    var unused = isAnswered.thenAccept(this::finishProbe);
    Futures.observeOutcome(
        Futures.callOperation(() -> store.getObject(Readiness.PROBE_KEY)),
        object -> isAnswered.complete(true),
        failure ->
            isAnswered.complete(
                failure instanceof StorageException refusal && !refusal.isRetryable()));
  }

  private synchronized void finishProbe(boolean isAnswered) {
    isProbing = !isAnswered && !isClosed;
    if (isProbing) {
      scheduler.scheduleTask(PROBE_INTERVAL, this::sendProbe);
    }
  }
}
