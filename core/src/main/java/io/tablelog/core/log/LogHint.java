package io.tablelog.core.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.tablelog.core.runtime.Listings;
import io.tablelog.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The object that names a recent sequence in decimal. It may be stale, wrong or missing. */
public final class LogHint {
  /** A writer updates the hint after it creates an object whose sequence is a multiple of this. */
  public static final int INTERVAL = 16;

  private static final String KEY = "log_hint";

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

  /** Returns the highest listed sequence above {@code knownSequence}, or 0 if there is none. */
  public static CompletableFuture<Long> listLaterSequence(ObjectStore store, long knownSequence) {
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
