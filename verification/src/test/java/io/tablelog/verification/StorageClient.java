package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import io.tablelog.verification.SimulatedStorage.Method;
import io.tablelog.verification.SimulatedStorage.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One node's connection to the simulated storage. */
record StorageClient(SimulatedStorage storage, Node node) implements ObjectStore {
  /** Small pages make small listings span several requests. */
  private static final int PAGE_OBJECT_COUNT = 16;

  @Override
  public CompletableFuture<Optional<StoredObject>> get(String key) {
    return send(Method.GET, key, () -> storage.objects.get(key));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return send(Method.GET, key, () -> storage.objects.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> head(String key) {
    return send(Method.GET, key, () -> storage.objects.head(key));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return send(Method.CREATE, key, () -> completedFuture(createObject(key, bytes)))
        .exceptionally(failure -> CreateResult.UNKNOWN);
  }

  @Override
  public CompletableFuture<Void> put(String key, byte[] bytes) {
    return send(Method.PUT, key, () -> storage.objects.put(key, bytes));
  }

  /** Deletes each key by a request of its own, so that a fault can interrupt the list. */
  @Override
  public CompletableFuture<Void> delete(List<String> keys) {
    return CompletableFuture.allOf(
        keys.stream()
            .map(key -> send(Method.DELETE, key, () -> deleteObject(key)))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<ListPage> list(String prefix, String startAfter) {
    return send(Method.LIST, prefix, () -> storage.objects.list(prefix, startAfter))
        .thenApply(
            page ->
                page.objects().size() > PAGE_OBJECT_COUNT
                    ? new ListPage(page.objects().subList(0, PAGE_OBJECT_COUNT), true)
                    : page);
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return send(Method.LIST, prefix, () -> storage.objects.listDirectories(prefix));
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    throw new UnsupportedOperationException("The simulation has no local files");
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    throw new UnsupportedOperationException("The simulation has no local files");
  }

  @Override
  public String getLocation(String key) {
    return storage.objects.getLocation(key);
  }

  @Override
  public void close() {}

  private CreateResult createObject(String key, byte[] bytes) {
    if (storage.ignoresCreateCondition) {
      storage.objects.delete(List.of(key)).join();
    }
    CreateResult result = storage.objects.createIfAbsent(key, bytes).join();
    if (result == CreateResult.CREATED) {
      storage.creationListener.accept(key);
    }
    return result;
  }

  private CompletableFuture<Void> deleteObject(String key) {
    storage.deletionListener.accept(key);
    return storage.objects.delete(List.of(key));
  }

  private <T> CompletableFuture<T> send(
      Method method, String key, Supplier<CompletableFuture<T>> effect) {
    return storage.send(new Request(node, method, key), effect);
  }
}
