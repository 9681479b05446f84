package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lists a prefix. The pages of one listing are sequential, so one that needs several is split into
 * key ranges. Generated names start with a random hexadecimal digit, which balances the ranges; any
 * other names are still listed exactly once.
 *
 * @param visitor gets each page, in any order and from any thread
 */
record ParallelListing(ObjectStore store, String prefix, Consumer<List<ObjectInfo>> visitor) {
  /** Four ranges. More make bursts of full pages that delay other requests to the store. */
  private static final List<String> BOUNDARY_DIGITS = List.of("4", "8", "c");

  CompletableFuture<Void> visitObjects() {
    return store
        .listObjects(prefix, "")
        .thenCompose(
            page -> {
              visitor.accept(page.objects());
              return page.truncated()
                  ? visitAfter(getLastKey(page.objects()))
                  : completedFuture(null);
            });
  }

  private CompletableFuture<Void> visitAfter(String lastKey) {
    String directory = lastKey.substring(0, lastKey.lastIndexOf('/') + 1);
    List<CompletableFuture<Void>> ranges = new ArrayList<>();
    String start = lastKey;
    for (String digit : BOUNDARY_DIGITS) {
      String end = directory + digit;
      if (ObjectKeys.ORDER.compare(start, end) < 0) {
        ranges.add(Listings.visitRange(store, prefix, start, end, visitor));
        start = end;
      }
    }
    ranges.add(Listings.visitRange(store, prefix, start, null, visitor));
    return Futures.collectResults(ranges).thenAccept(unused -> {});
  }

  private static String getLastKey(List<ObjectInfo> objects) {
    return objects.get(objects.size() - 1).key();
  }
}
