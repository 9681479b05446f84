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
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return sendRequest(Method.GET, key, () -> storage.objects.getObject(key));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return sendRequest(Method.GET, key, () -> storage.objects.getRange(key, offset, length));
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return sendRequest(Method.GET, key, () -> storage.objects.headObject(key));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return sendRequest(Method.CREATE, key, () -> completedFuture(createObject(key, bytes)))
        .exceptionally(failure -> CreateResult.UNKNOWN);
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return sendRequest(
        Method.PUT, key, () -> completedFuture(replaceObject(key, bytes, expectedEtag)));
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return sendRequest(
        Method.PUT,
        key,
        () ->
            storage
                .objects
                .putObject(key, bytes)
                .thenRun(() -> storage.overwriteListener.accept(key)));
  }

  /** Deletes each key by a request of its own, so that a fault can interrupt the list. */
  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return CompletableFuture.allOf(
        keys.stream()
            .map(key -> sendRequest(Method.DELETE, key, () -> deleteObject(key)))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return sendRequest(Method.LIST, prefix, () -> storage.objects.listObjects(prefix, startAfter))
        .thenApply(
            page ->
                page.objects().size() > PAGE_OBJECT_COUNT
                    ? new ListPage(page.objects().subList(0, PAGE_OBJECT_COUNT), true)
                    : page);
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return sendRequest(Method.LIST, prefix, () -> storage.objects.listDirectories(prefix));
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
      storage.objects.deleteObjects(List.of(key)).join();
    }
    CreateResult result = storage.objects.createIfAbsent(key, bytes).join();
    if (result == CreateResult.CREATED) {
      storage.creationListener.accept(key);
    }
    return result;
  }

  /** Like MinIO, it ignores the condition for an absent key, so erasure cannot depend on that. */
  private boolean replaceObject(String key, byte[] bytes, String expectedEtag) {
    boolean isReplaced =
        storage.objects.createIfAbsent(key, bytes).join() == CreateResult.CREATED
            || storage.objects.replaceIfMatch(key, bytes, expectedEtag).join();
    if (isReplaced) {
      storage.overwriteListener.accept(key);
    }
    return isReplaced;
  }

  private CompletableFuture<Void> deleteObject(String key) {
    storage.deletionListener.accept(key);
    return storage.objects.deleteObjects(List.of(key));
  }

  private <T> CompletableFuture<T> sendRequest(
      Method method, String key, Supplier<CompletableFuture<T>> effect) {
    node.processor.chargeWork(Processor.Work.STORAGE_REQUEST);
    return storage.sendRequest(new Request(node, method, key), effect);
  }
}
