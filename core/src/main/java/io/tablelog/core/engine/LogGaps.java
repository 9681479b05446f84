package io.tablelog.core.engine;

import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Finds the log objects that a later one proves lost. It lists the whole log. */
public final class LogGaps {
  private LogGaps() {}

  /** Returns the first {@code maxCount} such sequences, in ascending order. */
  public static CompletableFuture<List<Long>> findMissingSequences(
      ObjectStore store, int maxCount) {
    List<Long> unlisted = new ArrayList<>();
    AtomicLong lastSequence = new AtomicLong();
    Consumer<ObjectInfo> visitObject =
        object -> {
          Long sequence = LogFile.parseKey(object.key()).orElse(null);
          if (sequence != null) {
            LongStream.range(lastSequence.getAndSet(sequence) + 1, sequence)
                .limit((long) maxCount - unlisted.size())
                .forEach(unlisted::add);
          }
        };
    // A listing may omit an object that was created while it ran.
    return Listings.visitRange(
            store, LogFile.KEY_PREFIX, "", null, page -> page.forEach(visitObject))
        .thenCompose(
            unused ->
                Futures.mapConcurrently(
                    unlisted, maxCount, sequence -> store.headObject(LogFile.getKey(sequence))))
        .thenApply(
            objects ->
                IntStream.range(0, objects.size())
                    .filter(index -> objects.get(index).isEmpty())
                    .mapToObj(unlisted::get)
                    .toList());
  }
}
