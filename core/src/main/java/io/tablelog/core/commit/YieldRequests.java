package io.tablelog.core.commit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Pauses a busy server for the direct writers of the first release. They have no inbox, and would
 * lose every race. None of it affects correctness. Confined to the loop's executor.
 */
final class YieldRequests {
  /** A writer that lost {@code sequence} needs {@code pause} to create an object. */
  private record Request(long sequence, Duration pause) {}

  private static final String KEY = "log_yield";
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18}) (\\d{1,9})");
  private static final int OBJECTS_PER_POLL = 8;
  private static final int MAX_REQUEST_AGE_OBJECT_COUNT = 256;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
  private static final int PROBES_PER_PAUSE = 16;

  /** A server works this many times as long as it has paused. */
  private static final int WORK_PER_PAUSE = 3;

  private final ObjectStore store;
  private final HeadProbe probe;
  private final Scheduler scheduler;
  private CompletableFuture<Optional<Request>> poll = completedFuture(Optional.empty());
  private long winCount;
  private long servedSequence;
  private volatile long nextPauseNanos;

  YieldRequests(ObjectStore store, HeadProbe probe, Scheduler scheduler) {
    this.store = store;
    this.probe = probe;
    this.scheduler = scheduler;
    this.nextPauseNanos = scheduler.getNanoTime();
  }

  /** Records an object that this server has created while further requests were waiting. */
  void recordWin() {
    if (++winCount % OBJECTS_PER_POLL == 0 && poll.isDone()) {
      poll =
          store
              .getObject(KEY)
              .thenApply(stored -> stored.flatMap(YieldRequests::parseRequest))
              .exceptionally(failure -> Optional.empty());
    }
  }

  /**
   * Starts a pause if one is requested and due. It ends when the log has grown beyond {@code
   * headSequence}, or after the requested time.
   */
  Optional<CompletableFuture<Void>> startPause(long headSequence) {
    Request request = poll.getNow(Optional.empty()).orElse(null);
    long startNanos = scheduler.getNanoTime();
    if (request == null
        || request.sequence() <= servedSequence
        || request.sequence() > headSequence
        || headSequence - request.sequence() >= MAX_REQUEST_AGE_OBJECT_COUNT
        || startNanos - nextPauseNanos < 0) {
      return Optional.empty();
    }
    servedSequence = headSequence;
    return Optional.of(
        awaitObject(headSequence, Comparators.min(request.pause(), MAX_PAUSE))
            .thenRun(
                () -> {
                  long endNanos = scheduler.getNanoTime();
                  nextPauseNanos = endNanos + (endNanos - startNanos) * WORK_PER_PAUSE;
                }));
  }

  private CompletableFuture<Void> awaitObject(long headSequence, Duration timeout) {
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

  private static Optional<Request> parseRequest(StoredObject object) {
    Matcher fields = CONTENT.matcher(new String(object.bytes(), US_ASCII));
    return fields.matches()
        ? Optional.of(
            new Request(
                Long.parseLong(fields.group(1)),
                Duration.ofMillis(Long.parseLong(fields.group(2)))))
        : Optional.empty();
  }
}
