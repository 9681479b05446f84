package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Measures the age of log objects. An object is old only if it is so by both the store's clock and
 * this process's. Reading the store's clock takes a write, which is made only after the local clock
 * has found an old object.
 */
final class StoreClock {
  private static final String PROBE_KEY = "cleanup_clock";
  static final Duration MAX_SKEW = Duration.ofMinutes(5);

  private final CleanupContext context;
  private final long headSequence;
  private final Supplier<CompletableFuture<Instant>> confirmedTime =
      LazyValues.memoizeResult(this::confirmTime);
  private final Supplier<CompletableFuture<Boolean>> appendedObject =
      LazyValues.memoizeResult(this::appendLogObject);

  StoreClock(CleanupContext context, long headSequence) {
    this.context = context;
    this.headSequence = headSequence;
  }

  /** Returns how many of {@code count} objects, indexed from 0 by descending age, are old. */
  static CompletableFuture<Long> countOldObjects(
      long count, LongFunction<CompletableFuture<Boolean>> isOld) {
    return searchSequences(0, count, isOld);
  }

  /** Completes when the store has accepted a write. */
  CompletableFuture<Void> writeProbe() {
    return context.engine().getStore().putObject(PROBE_KEY, new byte[0]);
  }

  /** Returns the later of {@code minimum} and the time that is {@code age} ago by both clocks. */
  CompletableFuture<Instant> findPastTime(Duration age, Instant minimum) {
    return hasElapsed(minimum, context.scheduler().getWallTime(), age)
        ? confirmedTime.get().thenApply(time -> Comparators.max(minimum, time.minus(age)))
        : completedFuture(minimum);
  }

  /** Returns whether the object's modification time is at least {@code age} ago. */
  CompletableFuture<Boolean> isOld(long sequence, Duration age) {
    return compareAge(sequence, 1, age, this::readStoreTime);
  }

  /**
   * Like {@link #isOld}, but the writer's timestamp must agree. This guards against a store whose
   * clock was behind when it stamped the object.
   */
  CompletableFuture<Boolean> isOldByBothTimestamps(long sequence, Duration age) {
    return isOldByBothTimestamps(sequence, 1, age);
  }

  /** A later object that is old shows that the writer's clock was ahead. */
  private CompletableFuture<Boolean> isOldByBothTimestamps(long sequence, long step, Duration age) {
    long laterSequence = Math.min(sequence + step, headSequence);
    return isOld(sequence, age)
        .thenCompose(
            old ->
                old
                    ? compareAge(sequence, 1, age, this::readWriterTime)
                        .thenCompose(
                            agrees ->
                                agrees || laterSequence == sequence
                                    ? completedFuture(agrees)
                                    : isOldByBothTimestamps(laterSequence, 2 * step, age))
                    : completedFuture(false));
  }

  /** Gives later passes over an idle table an object whose timestamps bound those of the head. */
  private CompletableFuture<Boolean> appendLogObject() {
    return context.commitRecord(
        LogRecord.newBuilder().setRecordCleanup(CleanupProgress.getDefaultInstance()));
  }

  private CompletableFuture<Boolean> compareAge(
      long sequence, long step, Duration age, LongFunction<CompletableFuture<Instant>> timestamps) {
    return timestamps
        .apply(sequence)
        .thenCompose(
            timestamp -> {
              Instant localTime = context.scheduler().getWallTime();
              if (timestamp.isAfter(localTime.plus(MAX_SKEW))) {
                // If the clocks agree now, the timestamp is wrong. A later object bounds the age.
                long laterSequence = Math.min(sequence + step, headSequence);
                return confirmedTime
                    .get()
                    .thenCompose(
                        time ->
                            laterSequence > sequence
                                ? compareAge(laterSequence, 2 * step, age, timestamps)
                                : appendedObject.get().thenApply(isAccepted -> false));
              }
              return hasElapsed(timestamp, localTime, age)
                  ? confirmedTime.get().thenApply(time -> hasElapsed(timestamp, time, age))
                  : completedFuture(false);
            });
  }

  /** Searches [low, high) in growing steps from index 0, since old objects are usually few. */
  private static CompletableFuture<Long> searchSequences(
      long low, long high, LongFunction<CompletableFuture<Boolean>> isOld) {
    if (low == high) {
      return completedFuture(low);
    }
    long probe = Math.min(4 * low, (low + high) >>> 1);
    return isOld
        .apply(probe)
        .thenCompose(
            old ->
                old ? searchSequences(probe + 1, high, isOld) : searchSequences(low, probe, isOld));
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

  /** Rounds up, because S3 truncates modification times to seconds. */
  private CompletableFuture<Instant> readStoreTime(long sequence) {
    return readCreationTime(sequence)
        .thenApply(time -> time.get(ChronoField.NANO_OF_SECOND) == 0 ? time.plusSeconds(1) : time);
  }

  /** Redaction changes an object's modification time, and records the original one. */
  private CompletableFuture<Instant> readCreationTime(long sequence) {
    LogReader log = context.engine().getLog();
    CompletableFuture<Instant> modified = readModificationTime(LogFile.getKey(sequence));
    return sequence > log.getBaseline().getSequence()
        ? modified
        : modified.thenCombine(
            log.readFile(sequence),
            (time, file) ->
                file.body().hasRedaction()
                    ? Instant.ofEpochMilli(file.body().getRedaction().getOriginalModifiedMs())
                    : time);
  }

  private CompletableFuture<Instant> readWriterTime(long sequence) {
    return context
        .engine()
        .getLog()
        .readFile(sequence)
        .thenApply(file -> Instant.ofEpochMilli(file.body().getTimestampMs()));
  }

  private CompletableFuture<Instant> readModificationTime(String key) {
    return context
        .engine()
        .getStore()
        .headObject(key)
        .thenApply(info -> info.orElseThrow(() -> new ObjectNotFoundException(key)).lastModified());
  }

  private static boolean hasElapsed(Instant start, Instant end, Duration duration) {
    return Duration.between(start, end).compareTo(duration) >= 0;
  }
}
