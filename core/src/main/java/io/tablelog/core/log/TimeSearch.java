package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Finds the newest log object whose timestamp is at most {@code timestampMs}. A wrong clock divides
 * the log into runs of ordered timestamps, which are searched from the newest to the oldest.
 */
public final class TimeSearch {
  private static final int FAN_OUT = 16;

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
