package io.tablelog.data;

import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.lang.reflect.Proxy;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Wraps a store so that requests fail before they apply, or lose their responses afterwards. */
final class FaultyStore {
  private FaultyStore() {}

  static ObjectStore wrapStore(ObjectStore store, Random random, AtomicBoolean enabled) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              if (method.getReturnType() != CompletableFuture.class
                  || !enabled.get()
                  || random.nextInt(25) > 0) {
                return method.invoke(store, arguments);
              }
              CompletableFuture<?> applied =
                  random.nextBoolean()
                      ? (CompletableFuture<?>) method.invoke(store, arguments)
                      : CompletableFuture.completedFuture(null);
              return applied.thenCompose(
                  unused ->
                      method.getName().equals("createIfAbsent")
                          ? CompletableFuture.completedFuture(CreateResult.UNKNOWN)
                          : CompletableFuture.failedFuture(
                              new StorageException(
                                  "Injected failure of " + method.getName(), true)));
            });
  }
}
