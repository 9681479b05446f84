package io.tablelog.maintenance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * States that a table whose log ends at {@code sequence} needs no work before {@code dueTime}. It
 * is stored in the table's directory, so that other and later processes need not open the table. A
 * lost record costs one examination, and a wrong one delays work by at most {@link #MAX_PERIOD}.
 */
public record IdleRecord(long sequence, Instant dueTime) {
  public static final Duration MAX_PERIOD = Duration.ofDays(7);

  /** Holds for every table, because the first log object only creates it. */
  static final IdleRecord CREATION = new IdleRecord(1, Instant.MAX);

  /**
   * Yields {@link #CREATION} if the object is missing, unreadable, malformed, too far ahead of
   * {@code now}, or ahead of the log, as after the restore of a backup.
   */
  public static CompletableFuture<IdleRecord> readRecord(
      ObjectStore table, String key, Instant now) {
    return table
        .getObject(key)
        .thenApply(
            stored ->
                stored
                    .flatMap(object -> parseRecord(new String(object.bytes(), US_ASCII)))
                    .filter(record -> !record.dueTime().isAfter(now.plus(MAX_PERIOD)))
                    .orElse(CREATION))
        .thenCompose(
            record ->
                record.equals(CREATION)
                    ? completedFuture(record)
                    : table
                        .headObject(LogFile.getKey(record.sequence()))
                        .thenApply(object -> object.isPresent() ? record : CREATION))
        .exceptionally(failure -> CREATION);
  }

  /** The future never fails, because the record only saves requests. */
  public CompletableFuture<Void> writeRecord(ObjectStore table, String key) {
    return Futures.callOperation(
            () ->
                table.putObject(key, (sequence + " " + dueTime.toEpochMilli()).getBytes(US_ASCII)))
        .exceptionally(failure -> null);
  }

  /** Yields whether the table needs no work at {@code now}, with at most one request. */
  public CompletableFuture<Boolean> isCurrent(ObjectStore table, Instant now) {
    return now.isBefore(dueTime)
        ? table.headObject(LogFile.getKey(sequence + 1)).thenApply(Optional::isEmpty)
        : completedFuture(false);
  }

  private static Optional<IdleRecord> parseRecord(String text) {
    Matcher matcher = Pattern.compile("(\\d{1,18}) (\\d{1,18})").matcher(text);
    return matcher.matches()
        ? Optional.of(
            new IdleRecord(
                Long.parseLong(matcher.group(1)),
                Instant.ofEpochMilli(Long.parseLong(matcher.group(2)))))
        : Optional.empty();
  }
}
