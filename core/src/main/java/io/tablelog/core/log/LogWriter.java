package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.LogObject;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgeDelay;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Claims log sequences. */
public final class LogWriter {
  /**
   * A create in progress.
   *
   * @param winner the object that holds the sequence. The caller won if the attempt ids are equal.
   *     After a failure, {@code proposed} may still be created at any time.
   */
  public record Attempt(LogFile proposed, CompletableFuture<LogFile> winner) {}

  private static final double READ_BACK_QUANTILE = 0.75;

  private final ObjectStore store;
  private final LogReader log;
  private final StoreProbe probe;
  private final Scheduler scheduler;
  private final HedgeDelay readBackDelay =
      new HedgeDelay(READ_BACK_QUANTILE, Duration.ofMillis(80));

  public LogWriter(ObjectStore store, LogReader log, StoreProbe probe, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.store = store;
    this.log = log;
    this.probe = probe;
  }

  /**
   * Checks the store ahead of {@link #createLogFile}, so that the check overlaps other requests.
   */
  public CompletableFuture<Void> verifyStore() {
    return probe.verifyStore(store);
  }

  /** Tries to create {@code body}. */
  public Attempt createLogFile(LogObject body) {
    byte[] bytes = LogFile.encodeBody(body);
    LogFile proposed = LogFile.describeBody(body, bytes);
    return new Attempt(
        proposed,
        verifyStore()
            .thenCompose(
                unused ->
                    log.checkUnchanged(
                        body.getSequence() - 1, body.getPreviousChecksum(), scheduler))
            .thenCompose(unused -> createOrReadBack(proposed, bytes)));
  }

  /**
   * Also reads the key if the create is slow. When only the response is late, a hedged create gets
   * ALREADY_EXISTS and needs that read in any case.
   */
  private CompletableFuture<LogFile> createOrReadBack(LogFile file, byte[] bytes) {
    long sequence = file.getSequence();
    Duration transferTime = HedgingObjectStore.estimateTransferTime(bytes.length);
    long startNanos = scheduler.getNanoTime();
    CompletableFuture<LogFile> winner = new CompletableFuture<>();
    Scheduler.Cancellable timer =
        scheduler.scheduleTask(
            readBackDelay.getDelay().plus(transferTime),
            () -> {
              // Absence and failure leave the outcome to the create.
              if (!readBackDelay.isSaturated()) {
                var unused =
                    log.findFile(sequence).thenAccept(found -> found.ifPresent(winner::complete));
              }
            });
    Futures.observeOutcome(
        store
            .createIfAbsent(LogFile.getKey(sequence), bytes)
            .whenComplete((result, failure) -> timer.cancelTask())
            .thenCompose(
                result -> {
                  readBackDelay.recordLatency(
                      scheduler.getNanoTime() - startNanos - transferTime.toNanos());
                  return result == CreateResult.CREATED
                      ? completedFuture(log.addToCache(file))
                      // The existing object may be an earlier copy of this request.
                      : log.readFile(sequence);
                }),
        winner::complete,
        winner::completeExceptionally);
    return winner;
  }
}
