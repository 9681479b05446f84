package io.tablelog.core.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The object that names a recent sequence in decimal. It may be stale, wrong or missing. */
public final class LogHint {
  /** A writer updates the hint after it creates an object whose sequence is a multiple of this. */
  public static final int INTERVAL = 16;

  public static final String KEY = "log_hint";

  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);

  /** A sample of the keys that only a log with a hint can have. */
  private static final List<String> LONG_LOG_KEYS =
      Stream.concat(
              Stream.of(LogPacks.getKey(INTERVAL)),
              LongStream.of(32, 64, 256, 4096).mapToObj(LogFile::getKey))
          .toList();

  private LogHint() {}

  /** Returns the hinted sequence, or 0 if the hint is missing or malformed. */
  public static CompletableFuture<Long> readHint(ObjectStore store) {
    return store
        .getObject(KEY)
        .thenApply(
            stored ->
                stored
                    .map(object -> Longs.tryParse(new String(object.bytes(), US_ASCII)))
                    .filter(sequence -> sequence > 0 && sequence < Long.MAX_VALUE / 2)
                    .orElse(0L));
  }

  /**
   * Replaces a missing hint with the highest listed sequence above {@code knownSequence}, or 0. It
   * lists only a log that seems long enough to have had a hint, and gives up on a slow listing.
   */
  public static CompletableFuture<Long> listLaterSequence(
      ObjectStore store, long knownSequence, Scheduler scheduler) {
    return mayHaveLostHint(store, knownSequence)
        .thenCompose(
            isLost ->
                isLost
                    ? listHighestSequence(store, knownSequence)
                        .applyToEither(
                            scheduler.completeAfter(LISTING_TIMEOUT).thenApply(unused -> 0L),
                            Function.identity())
                    : CompletableFuture.completedFuture(0L));
  }

  private static CompletableFuture<Boolean> mayHaveLostHint(ObjectStore store, long knownSequence) {
    return knownSequence >= INTERVAL
        ? CompletableFuture.completedFuture(true)
        : Futures.collectResults(LONG_LOG_KEYS.stream().map(store::getObject).toList())
            .thenApply(objects -> objects.stream().anyMatch(Optional::isPresent));
  }

  /** Returns the highest listed sequence above {@code knownSequence}, or 0. */
  public static CompletableFuture<Long> listHighestSequence(ObjectStore store, long knownSequence) {
    AtomicLong highest = new AtomicLong();
    return Listings.visitRange(
            store,
            LogFile.KEY_PREFIX,
            LogFile.getKey(knownSequence),
            null,
            page -> page.forEach(object -> LogFile.parseKey(object.key()).ifPresent(highest::set)))
        .thenApply(unused -> highest.get());
  }

  public static CompletableFuture<Void> writeHint(ObjectStore store, long sequence) {
    return store.putObject(KEY, Long.toString(sequence).getBytes(US_ASCII));
  }
}
