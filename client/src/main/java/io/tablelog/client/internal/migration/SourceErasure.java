package io.tablelog.client.internal.migration;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.Catalog;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.ExternalStores.WritableFile;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Erases what only Tablelog may change in an adopted source. */
public final class SourceErasure {
  private static final int CONCURRENCY = 64;

  private SourceErasure() {}

  /**
   * Empties the commit files below a Delta source's fence, whose statistics hold values. An empty
   * file still occupies its version. The other unlisted objects go to {@code visitor}.
   */
  public static void eraseCommitFiles(Catalog catalog, String name, Consumer<String> visitor) {
    List<String> locations = new ArrayList<>();
    catalog.visitSourceFiles(name, visitor, locations::add);
    if (locations.isEmpty()) {
      return;
    }
    try (ExternalStores stores = catalog.openExternalStores()) {
      Map<String, String> etags = new ConcurrentHashMap<>();
      runForFiles(
          stores,
          locations,
          (location, file) ->
              file.store()
                  .findEtag(file.key())
                  .thenAccept(etag -> etag.ifPresent(value -> etags.put(location, value))));
      // Another table may have replaced the source. Only a search after the reads shows that the
      // ETags are those of the source's files.
      List<String> confirmedLocations = new ArrayList<>();
      catalog.visitSourceFiles(
          name,
          location -> {
            if (etags.containsKey(location)) {
              visitor.accept(location);
            }
          },
          confirmedLocations::add);
      runForFiles(
          stores,
          confirmedLocations,
          (location, file) -> emptyFile(location, file, etags.get(location)));
    }
  }

  private static CompletableFuture<Void> emptyFile(
      String location, WritableFile file, @Nullable String expectedEtag) {
    return (expectedEtag == null
            ? completedFuture(false)
            : file.store().replaceIfMatch(file.key(), new byte[0], expectedEtag))
        // A concurrent purge or an earlier attempt may have emptied the file.
        .thenCompose(
            isReplaced ->
                isReplaced
                    ? completedFuture(true)
                    : file.store()
                        .headObject(file.key())
                        .thenApply(object -> object.map(ObjectInfo::byteCount).orElse(0L) == 0))
        .thenAccept(
            isEmpty ->
                checkState(isEmpty, "%s changed during the search; repeat the purge", location));
  }

  private static void runForFiles(
      ExternalStores stores,
      List<String> locations,
      BiFunction<String, WritableFile, CompletableFuture<Void>> operation) {
    Blocking.awaitResult(
        Failures.callTranslated(
            () ->
                Futures.mapConcurrently(
                    locations,
                    CONCURRENCY,
                    location ->
                        operation
                            .apply(location, stores.resolveForWrite(location))
                            .thenApply(unused -> location))));
  }
}
