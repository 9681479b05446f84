package io.tablelog.core.runtime;

import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists key ranges, so that several listings can share one prefix. */
public final class Listings {
  private Listings() {}

  /**
   * Passes the objects under {@code prefix} with keys in (afterKey, throughKey] to {@code visitor},
   * one page at a time and in order. A null {@code throughKey} is no limit.
   */
  public static CompletableFuture<Void> visitRange(
      ObjectStore store,
      String prefix,
      String afterKey,
      @Nullable String throughKey,
      Consumer<List<ObjectInfo>> visitor) {
    return visitRangeAsync(
        store,
        prefix,
        afterKey,
        throughKey,
        objects -> {
          visitor.accept(objects);
          return CompletableFuture.completedFuture(null);
        });
  }

  /** Like {@link #visitRange}, but each page waits for the visitor's future of the previous one. */
  public static CompletableFuture<Void> visitRangeAsync(
      ObjectStore store,
      String prefix,
      String afterKey,
      @Nullable String throughKey,
      Function<List<ObjectInfo>, CompletableFuture<Void>> visitor) {
    String[] startAfter = {afterKey};
    return Futures.repeatStep(
        () ->
            store
                .listObjects(prefix, startAfter[0])
                .thenCompose(
                    page -> {
                      List<ObjectInfo> inRange =
                          page.objects().stream()
                              .filter(
                                  object ->
                                      throughKey == null
                                          || ObjectKeys.ORDER.compare(object.key(), throughKey)
                                              <= 0)
                              .toList();
                      boolean continues =
                          page.truncated() && inRange.size() == page.objects().size();
                      if (continues) {
                        startAfter[0] = inRange.get(inRange.size() - 1).key();
                      }
                      return visitor.apply(inRange).thenApply(unused -> continues);
                    }));
  }
}
