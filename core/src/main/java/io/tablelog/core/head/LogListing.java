package io.tablelog.core.head;

import io.tablelog.core.log.LogHint;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lists the end of one log, because no number of probes rules out objects beyond a gap. A listing
 * outlives the requests that wait for it. Thread-safe.
 */
final class LogListing {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final AtomicLong highestSequence = new AtomicLong();
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);

  LogListing(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Returns the highest sequence that any listing has shown, or 0. */
  long getHighestSequence() {
    return highestSequence.get();
  }

  /** Lists the keys after {@code knownSequence}, or joins the listing in progress. */
  CompletableFuture<Void> startListing(long knownSequence) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    synchronized (this) {
      if (!latest.isDone()) {
        return latest;
      }
      latest = finished;
    }
    Runnable sendCopy =
        () ->
            Futures.observeOutcome(
                Futures.callOperation(() -> LogHint.listHighestSequence(store, knownSequence))
                    .thenAccept(sequence -> highestSequence.accumulateAndGet(sequence, Math::max)),
                finished::complete,
                finished::completeExceptionally);
    Scheduler.Cancellable timer = scheduler.scheduleTask(HEDGE_DELAY, sendCopy);
    sendCopy.run();
    return finished.whenComplete((unused, failure) -> timer.cancelTask());
  }

  /** Waits for the latest listing, and repeats it from {@code knownSequence} if it has failed. */
  CompletableFuture<Void> awaitListing(long knownSequence) {
    synchronized (this) {
      if (!latest.isCompletedExceptionally()) {
        return latest;
      }
    }
    return startListing(knownSequence);
  }
}
