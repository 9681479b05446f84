package io.tablelog.core.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tablelog.core.service.TableNames;
import io.tablelog.storage.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the directory that last claimed each name, outside the catalog's log, whose newest objects
 * can be lost unnoticed. A hint may be stale or missing, so only the log in that directory confirms
 * it. Thread-safe.
 */
record NameHints(ObjectStore store) {
  CompletableFuture<Optional<String>> findDirectory(String name) {
    return store
        .getObject(getKey(name))
        .thenApply(
            found ->
                found
                    .map(object -> new String(object.bytes(), US_ASCII))
                    .filter(TableNames::isDirectory));
  }

  CompletableFuture<Void> storeDirectory(String name, String directory) {
    return store.putObject(getKey(name), directory.getBytes(US_ASCII));
  }

  private static String getKey(String name) {
    return "names/" + name;
  }
}
