package io.tablelog.core.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.YieldRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Prevents starvation behind a busy server, which starts each object before anyone else has read
 * the previous one. A writer that keeps losing stores a {@link YieldRequest}, and the server pauses
 * until another object appears. None of it affects correctness. Not thread-safe.
 */
final class Yielding {
  private static final int LOSSES_BEFORE_REQUEST = 2;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);

  /** The attempt in flight, a probe and a new attempt fit into this many attempts' time. */
  private static final int ATTEMPTS_PER_PAUSE = 4;

  private static final int OBJECTS_PER_POLL = 8;

  /** A server that takes longer for {@link #OBJECTS_PER_POLL} objects is mostly idle. */
  private static final int BUSY_ATTEMPTS_PER_POLL = 2 * OBJECTS_PER_POLL;

  private static final int MAXIMUM_REQUEST_AGE_OBJECT_COUNT = 256;
  private static final Duration MAXIMUM_PAUSE = Duration.ofSeconds(2);
  private static final int PROBES_PER_PAUSE = 16;

  /** A server works this many times as long as it has paused, so it pauses a quarter at most. */
  private static final int WORK_PER_PAUSE = 3;

  private final ObjectStore store;
  private final HeadProbe probe;
  private final Scheduler scheduler;
  private final boolean server;

  private int lossCount;
  private long nextRequestNanos;

  private int winCount;
  private long pollNanos;
  private CompletableFuture<Optional<YieldRequest>> poll = completedFuture(Optional.empty());
  private long servedSequence;
  private volatile long nextPauseNanos;

  Yielding(ObjectStore store, HeadProbe probe, Scheduler scheduler, boolean server) {
    this.store = store;
    this.probe = probe;
    this.scheduler = scheduler;
    this.server = server;
    this.nextRequestNanos = scheduler.getNanoTime();
    this.pollNanos = nextRequestNanos;
    this.nextPauseNanos = nextRequestNanos;
  }

  /** Records a lost attempt, and asks for a pause after repeated losses to a server. */
  void recordLoss(LogFile winner, Duration attemptTime) {
    servedSequence = winner.getSequence();
    long nowNanos = scheduler.getNanoTime();
    if (!winner.body().getWriterAddress().isEmpty()
        && ++lossCount >= LOSSES_BEFORE_REQUEST
        && nowNanos - nextRequestNanos >= 0) {
      nextRequestNanos = nowNanos + REQUEST_INTERVAL.toNanos();
      Duration pause = attemptTime.multipliedBy(ATTEMPTS_PER_PAUSE).plusMillis(1);
      // After a failure, the next loss repeats the request.
      var unused = new YieldRequest(winner.getSequence(), pause).writeRequest(store);
    }
  }

  /** Records a created object. A busy server looks for a request after every few. */
  void recordWin(Duration attemptTime) {
    lossCount = 0;
    if (server && ++winCount % OBJECTS_PER_POLL == 0) {
      long nowNanos = scheduler.getNanoTime();
      if (poll.isDone() && nowNanos - pollNanos < attemptTime.toNanos() * BUSY_ATTEMPTS_PER_POLL) {
        poll = YieldRequest.readRequest(store).exceptionally(failure -> Optional.empty());
      }
      pollNanos = nowNanos;
    }
  }

  void recordIdle() {
    lossCount = 0;
  }

  /**
   * Starts a pause if one is requested and due. It ends when the log has grown beyond {@code
   * headSequence}, or after the requested time.
   */
  Optional<CompletableFuture<Void>> startPause(long headSequence) {
    long startNanos = scheduler.getNanoTime();
    return poll.getNow(Optional.empty())
        .filter(
            request ->
                request.sequence() > servedSequence
                    && request.sequence() <= headSequence
                    && headSequence - request.sequence() < MAXIMUM_REQUEST_AGE_OBJECT_COUNT
                    && startNanos - nextPauseNanos >= 0)
        .map(
            request -> {
              servedSequence = headSequence;
              return waitForObject(headSequence, Comparators.min(request.pause(), MAXIMUM_PAUSE))
                  .thenRun(
                      () -> {
                        long endNanos = scheduler.getNanoTime();
                        nextPauseNanos = endNanos + (endNanos - startNanos) * WORK_PER_PAUSE;
                      });
            });
  }

  private CompletableFuture<Void> waitForObject(long headSequence, Duration timeout) {
    CompletableFuture<Void> finished = scheduler.completeAfter(timeout);
    // A failed probe leaves the pause to its timeout.
    var unused =
        Futures.repeatStep(
                () ->
                    scheduler
                        .completeAfter(timeout.dividedBy(PROBES_PER_PAUSE))
                        .thenCompose(elapsed -> probe.confirmHead())
                        .thenApply(
                            state -> state.getSequence() == headSequence && !finished.isDone()))
            .thenRun(() -> finished.complete(null));
    return finished;
  }
}
