package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks once for each warehouse that the store enforces create-if-absent. Thread-safe. */
public final class StoreProbe {
  private static final String KEY = "create_probe";

  private @Nullable CompletableFuture<Void> verification;

  /** Fails if the store lets a second create of one key succeed. */
  public synchronized CompletableFuture<Void> verifyStore(ObjectStore tableStore) {
    if (verification == null || verification.isCompletedExceptionally()) {
      verification =
          createProbeObject(tableStore)
              .thenCompose(
                  first ->
                      first == CreateResult.CREATED
                          ? createProbeObject(tableStore)
                          : completedFuture(first))
              .thenAccept(result -> requireRejection(tableStore, result));
    }
    return verification;
  }

  private static CompletableFuture<CreateResult> createProbeObject(ObjectStore store) {
    return store.createIfAbsent(KEY, new byte[0]);
  }

  private static void requireRejection(ObjectStore store, CreateResult result) {
    if (result != CreateResult.ALREADY_EXISTS) {
      throw new StorageException(
          "The store does not enforce create-if-absent (If-None-Match): it accepted two creates of "
              + store.getLocation(KEY)
              + ". Tablelog does not write to such a store, because commits would be lost",
          false);
    }
  }
}
