package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Retries idempotent blocking operations with exponential backoff and jitter. */
final class Retries {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** A lost response costs a whole request timeout, so time alone would allow too few attempts. */
  private static final int MIN_ATTEMPTS = 8;

  private static final long INITIAL_BACKOFF_MILLIS = 25;
  private static final long MIN_THROTTLED_BACKOFF_MILLIS = 500;
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  private Retries() {}

  /** The counterpart of {@link #retryOperation} for an operation without a result. */
  static void retryAction(Runnable action) {
    var unused =
        retryOperation(
            () -> {
              action.run();
              return true;
            });
  }

  /** Runs {@code operation} until it succeeds, fails permanently or exhausts the retry timeout. */
  static <T> T retryOperation(Supplier<T> operation) {
    long startNanos = System.nanoTime();
    long backoffMillis = INITIAL_BACKOFF_MILLIS;
    for (int attempt = 1; ; attempt++) {
      try {
        return operation.get();
      } catch (StorageException e) {
        boolean exhausted =
            attempt >= MIN_ATTEMPTS && System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos();
        if (!e.isRetryable() || exhausted) {
          throw e;
        }
        if (e instanceof ThrottledException) {
          backoffMillis = Math.max(backoffMillis, MIN_THROTTLED_BACKOFF_MILLIS);
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new StorageException("Interrupted before the retry of an S3 request", false, e);
      }
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }
  }
}
