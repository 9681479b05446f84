package io.tablelog.jobs.compaction;

import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Blocking delays. An interrupt throws {@link java.util.concurrent.CancellationException}. */
final class Delays {
  private static final long MAX_CONTENTION_DELAY_MS = 500;

  private Delays() {}

  /** Sleeps for a random time, after which competing compactors retry in some order. */
  static void sleepAfterContention() {
    sleepFor(Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_CONTENTION_DELAY_MS)));
  }

  static void sleepFor(Duration delay) {
    var unused = awaitCompletion(new CompletableFuture<>(), delay);
  }

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return Transfers.awaitResult(
        future
            .handle((result, failure) -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }
}
