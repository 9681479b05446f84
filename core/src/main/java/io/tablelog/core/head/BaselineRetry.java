package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Repeats a replay whose log objects, staged lists or baseline were erased while it ran. */
final class BaselineRetry {
  private BaselineRetry() {}

  /**
   * Runs {@code replay}. If it fails and a newer baseline explains that, continues with {@code
   * retry}, which gets the sequence of the head.
   *
   * @param knownSequence an existing log object, or 0
   */
  static <T> CompletableFuture<T> runReplay(
      LogReader log,
      long knownSequence,
      Supplier<CompletableFuture<T>> replay,
      LongFunction<CompletableFuture<T>> retry) {
    long initialSequence = log.getBaseline().getSequence();
    return Futures.callOperation(replay)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = Futures.unwrapFailure(failure);
              if (!(cause instanceof RedactedLogException
                  || cause instanceof DamagedPartException)) {
                return failedFuture(cause);
              }
              long minSequence =
                  cause instanceof RedactedLogException redacted
                      ? redacted.getSequence()
                      : initialSequence + 1;
              return readHead(log, Math.max(knownSequence, log.getBaseline().getSequence()))
                  .thenCompose(
                      head ->
                          log.getBaseline().getSequence() >= minSequence
                              ? retry.apply(head)
                              : failedFuture(cause));
            });
  }

  /** A search does not read {@code knownSequence}, which may be the head and name the baseline. */
  private static CompletableFuture<Long> readHead(LogReader log, long knownSequence) {
    return LogSearch.findHead(log, knownSequence, 1)
        .thenCompose(head -> log.findFile(head).thenApply(unused -> head));
  }
}
