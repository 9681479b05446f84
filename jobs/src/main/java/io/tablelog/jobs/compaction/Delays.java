package io.tablelog.jobs.compaction;

import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Blocking delays. An interrupt throws {@link java.util.concurrent.CancellationException}. */
final class Delays {
  private Delays() {}

  static void sleepRandomly(Duration maxDelay) {
    sleepFor(Duration.ofMillis(ThreadLocalRandom.current().nextLong(maxDelay.toMillis())));
  }

  static void sleepFor(Duration delay) {
    var unused =
        Transfers.awaitResult(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS));
  }
}
