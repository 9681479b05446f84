package io.tablelog.core.catalog;

import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Tells an unused table directory from one that holds objects. */
public final class TableLocations {
  private static final Pattern HINT_KEY =
      Pattern.compile("create_probe|log_(hint|yield|pack_\\d+)");

  private TableLocations() {}

  /** Returns whether {@code key} may be stale or wrong, and so may exist without a log. */
  public static boolean isHintKey(String key) {
    return HINT_KEY.matcher(key).matches();
  }

  /** Yields the location of an object in {@code directory} that is not a hint. */
  public static CompletableFuture<Optional<String>> findObject(
      ObjectStore warehouse, String directory) {
    ObjectStore store = new PrefixedObjectStore(warehouse, directory);
    return store
        .listObjects("", "")
        .thenApply(
            page ->
                page.objects().stream()
                    .map(ObjectInfo::key)
                    .filter(key -> !isHintKey(key))
                    .findFirst()
                    .map(store::getLocation));
  }
}
