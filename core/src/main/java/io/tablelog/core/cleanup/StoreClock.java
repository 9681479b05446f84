package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Measures the age of log objects from their modification times. An object is old only if it is so
 * by both the store's clock and this process's. Reading the store's clock takes a write, which is
 * made only after the local clock has found an old object.
 */
final class StoreClock {
  private static final String PROBE_KEY = "cleanup_clock";
  private static final Duration MAX_SKEW = Duration.ofMinutes(5);

  private final CleanupContext context;
  private final long headSequence;
  private final Supplier<CompletableFuture<Instant>> confirmedTime =
      Suppliers.memoize(this::confirmTime);

  StoreClock(CleanupContext context, long headSequence) {
    this.headSequence = headSequence;
    this.context = context;
  }

  /** Completes when the store has accepted a write. */
  CompletableFuture<Void> writeProbe() {
    return context.engine().getStore().put(PROBE_KEY, new byte[0]);
  }

  /**
   * Returns how many of {@code count} log objects are at least {@code age} old.
   *
   * @param sequenceAt maps an index from 0 to a sequence, in ascending order
   */
  CompletableFuture<Long> countOldObjects(long count, LongUnaryOperator sequenceAt, Duration age) {
    return isOld(sequenceAt.applyAsLong(0), age)
        .thenCompose(old -> old ? search(1, count, sequenceAt, age) : completedFuture(0L));
  }

  CompletableFuture<Boolean> isOld(long sequence, Duration age) {
    return isOld(sequence, 1, age);
  }

  private CompletableFuture<Boolean> isOld(long sequence, long step, Duration age) {
    return readModificationTime(LogFile.getKey(sequence))
        .thenCompose(
            storedTime -> {
              Instant localTime = context.scheduler().getWallTime();
              if (storedTime.isAfter(localTime.plus(MAX_SKEW))) {
                // If the clocks agree now, the store's was wrong then. A later object bounds the
                // age.
                return confirmedTime
                    .get()
                    .thenCompose(
                        time ->
                            sequence >= headSequence
                                ? completedFuture(false)
                                : isOld(Math.min(sequence + step, headSequence), 2 * step, age));
              }
              // S3 truncates modification times to seconds.
              Instant createdBy =
                  storedTime.get(ChronoField.NANO_OF_SECOND) == 0
                      ? storedTime.plusSeconds(1)
                      : storedTime;
              return hasElapsed(createdBy, localTime, age)
                  ? confirmedTime.get().thenApply(time -> hasElapsed(createdBy, time, age))
                  : completedFuture(false);
            });
  }

  /** Searches [low, high), in growing steps from the start, since old objects are usually few. */
  private CompletableFuture<Long> search(
      long low, long high, LongUnaryOperator sequenceAt, Duration age) {
    if (low == high) {
      return completedFuture(low);
    }
    long probe = Math.min(4 * low, (low + high) >>> 1);
    return isOld(sequenceAt.applyAsLong(probe), age)
        .thenCompose(
            old ->
                old
                    ? search(probe + 1, high, sequenceAt, age)
                    : search(low, probe, sequenceAt, age));
  }

  private CompletableFuture<Instant> confirmTime() {
    Instant startTime = context.scheduler().getWallTime();
    if (context.options().dryRun()) {
      return completedFuture(startTime);
    }
    return writeProbe()
        .thenCompose(unused -> readModificationTime(PROBE_KEY))
        .thenApply(
            storeTime -> {
              Instant endTime = context.scheduler().getWallTime();
              if (storeTime.isBefore(startTime.minus(MAX_SKEW))
                  || storeTime.isAfter(endTime.plus(MAX_SKEW))) {
                throw new ClockSkewException(endTime, storeTime);
              }
              return Comparators.min(startTime, storeTime);
            });
  }

  private CompletableFuture<Instant> readModificationTime(String key) {
    return context
        .engine()
        .getStore()
        .head(key)
        .thenApply(info -> info.orElseThrow(() -> new ObjectNotFoundException(key)).lastModified());
  }

  private static boolean hasElapsed(Instant start, Instant end, Duration duration) {
    return Duration.between(start, end).compareTo(duration) >= 0;
  }
}
