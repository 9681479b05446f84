package io.tablelog.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A view of one directory of another store, with keys relative to that directory. The underlying
 * store validates the keys. Closing the view does not close the underlying store.
 */
public final class PrefixedObjectStore implements ObjectStore {
  private final ObjectStore store;
  private final String directory;

  /** Creates a view of the directory {@code prefix}, with or without a trailing slash. */
  public PrefixedObjectStore(ObjectStore store, String prefix) {
    this.store = store;
    this.directory = ObjectKeys.toDirectoryPrefix(prefix);
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return store.getObject(directory + key);
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return store.getRange(directory + key, offset, length);
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return store.headObject(directory + key).thenApply(info -> info.map(this::removePrefix));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return store.createIfAbsent(directory + key, bytes);
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return store.replaceIfMatch(directory + key, bytes, expectedEtag);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return store.putObject(directory + key, bytes);
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return store.uploadFile(directory + key, source);
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return store.downloadFile(directory + key, target);
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return store.deleteObjects(keys.stream().map(key -> directory + key).toList());
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return store
        .listObjects(directory + prefix, startAfter.isEmpty() ? "" : directory + startAfter)
        .thenApply(
            page ->
                new ListPage(
                    page.objects().stream().map(this::removePrefix).toList(), page.truncated()));
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return store.listDirectories(directory + prefix);
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(
      String prefix, List<String> expectedNames) {
    return store.listDirectories(directory + prefix, expectedNames);
  }

  @Override
  public String getLocation(String key) {
    return store.getLocation(directory + key);
  }

  @Override
  public Optional<String> findLastFailure() {
    return store.findLastFailure();
  }

  @Override
  public ObjectStore withImmediateHedging() {
    return new PrefixedObjectStore(store.withImmediateHedging(), directory);
  }

  @Override
  public void close() {}

  private ObjectInfo removePrefix(ObjectInfo info) {
    return new ObjectInfo(
        info.key().substring(directory.length()), info.byteCount(), info.lastModified());
  }
}
