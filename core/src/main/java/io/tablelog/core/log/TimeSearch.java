package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Finds the newest log object whose timestamp is at most {@code timestampMs}. A wrong clock divides
 * the log into runs of ordered timestamps, which are searched from the newest to the oldest.
 */
public final class TimeSearch {
  private static final int FAN_OUT = 16;

  /** A writer's clock may be this far behind the store's, including the time of its PUT. */
  private static final long MAX_CLOCK_LAG_MS = 5_000;

  private final LogReader log;
  private final long timestampMs;
  private long runStart;
  private long runEnd;

  private TimeSearch(LogReader log, long headSequence, long timestampMs) {
    this.log = log;
    this.timestampMs = timestampMs;
    this.runEnd = headSequence;
  }

  /** Returns the sequence of that object, or 0 if there is none up to {@code headSequence}. */
  public static CompletableFuture<Long> findSequence(
      LogReader log, long headSequence, long timestampMs) {
    TimeSearch search = new TimeSearch(log, headSequence, timestampMs);
    return headSequence == 0
        ? completedFuture(0L)
        : Futures.repeatStep(search::skipRunIfLater)
            .thenCompose(unused -> search.searchRun(search.runStart, search.runEnd));
  }

  /**
   * Returns an object before {@code sequence} that is later than {@code timestampMs} by both its
   * timestamp and the store's clock. If there is one, a slow clock may have stamped {@code
   * sequence}.
   */
  public static CompletableFuture<Optional<LogFile>> findLaterPredecessor(
      LogReader log, ObjectStore store, long sequence, long timestampMs) {
    return log.readFile(sequence)
        .thenCompose(
            file -> {
              long runEnd = file.body().getTimeReversalSequence() - 1;
              return runEnd <= 0
                  ? completedFuture(Optional.empty())
                  : checkRunEnd(log, store, runEnd, timestampMs);
            });
  }

  /**
   * Returns when the store received {@code file}, if that was after {@code timestampMs} and
   * contradicts its timestamp. If the first object arrived after that time too, the table may be a
   * copy, whose modification times prove nothing.
   */
  public static CompletableFuture<Optional<Instant>> findLaterArrival(
      ObjectStore store, LogFile file, long timestampMs) {
    return readStored(store, file.getSequence())
        .thenCompose(
            stored -> {
              long arrivalMs =
                  getArrivalMs(LogFile.decodeBytes(file.getSequence(), stored.bytes()), stored);
              if (arrivalMs
                  <= Math.max(timestampMs, file.body().getTimestampMs() + MAX_CLOCK_LAG_MS)) {
                return completedFuture(Optional.empty());
              }
              return readStored(store, 1)
                  .thenApply(
                      first ->
                          first.lastModified().toEpochMilli() > timestampMs
                              ? Optional.empty()
                              : Optional.of(Instant.ofEpochMilli(arrivalMs)));
            });
  }

  private static CompletableFuture<StoredObject> readStored(ObjectStore store, long sequence) {
    return store
        .getObject(LogFile.getKey(sequence))
        .thenApply(
            found -> found.orElseThrow(() -> CorruptLogException.createForMissingObject(sequence)));
  }

  private static long getArrivalMs(LogFile file, StoredObject stored) {
    return file.body().hasRedaction()
        ? file.body().getRedaction().getOriginalModifiedMs()
        : stored.lastModified().toEpochMilli();
  }

  private static CompletableFuture<Optional<LogFile>> checkRunEnd(
      LogReader log, ObjectStore store, long sequence, long timestampMs) {
    return readStored(store, sequence)
        .thenCompose(
            stored -> {
              LogFile file = LogFile.decodeBytes(sequence, stored.bytes());
              if (getArrivalMs(file, stored) <= timestampMs) {
                return completedFuture(Optional.empty());
              }
              return file.body().getTimestampMs() > timestampMs
                  ? completedFuture(Optional.of(file))
                  : findLaterPredecessor(log, store, sequence, timestampMs);
            });
  }

  /** Finds the start of the run. If all of it is too late, moves to the previous run. */
  private CompletableFuture<Boolean> skipRunIfLater() {
    return log.readFile(runEnd)
        .thenCompose(
            last -> {
              runStart = last.body().getTimeReversalSequence();
              return runStart == 0 ? completedFuture(true) : isEarlyEnough(runStart);
            })
        .thenApply(
            holdsAnswer -> {
              if (!holdsAnswer) {
                runEnd = runStart - 1;
              }
              return !holdsAnswer;
            });
  }

  /**
   * Searches (known, last]. Earlier releases recorded no reversals, so the probes lie on a fixed
   * grid and the last match wins: the answer depends on no cache, and a late outlier ends nothing.
   */
  private CompletableFuture<Long> searchRun(long knownSequence, long lastSequence) {
    if (knownSequence == lastSequence) {
      return completedFuture(knownSequence);
    }
    long step =
        LongStream.iterate(1, size -> size <= lastSequence - knownSequence, size -> size * FAN_OUT)
            .max()
            .orElseThrow();
    List<CompletableFuture<Boolean>> probes =
        LongStream.iterate(
                knownSequence + step, probe -> probe <= lastSequence, probe -> probe + step)
            .mapToObj(this::isEarlyEnough)
            .toList();
    return Futures.collectResults(probes)
        .thenCompose(
            results -> {
              long match = knownSequence + step * (results.lastIndexOf(true) + 1);
              return searchRun(match, Math.min(lastSequence, match + step - 1));
            });
  }

  private CompletableFuture<Boolean> isEarlyEnough(long sequence) {
    return log.testHeader(sequence, object -> object.getTimestampMs() <= timestampMs);
  }
}
