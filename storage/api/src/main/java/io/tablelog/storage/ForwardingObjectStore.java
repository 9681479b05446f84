package io.tablelog.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A view that passes every operation to another store. Closing it leaves that store open. */
public abstract class ForwardingObjectStore implements ObjectStore {
  private final ObjectStore delegate;

  protected ForwardingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return delegate.getObject(key);
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return delegate.getRange(key, offset, length);
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return delegate.headObject(key);
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return delegate.createIfAbsent(key, bytes);
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return delegate.replaceIfMatch(key, bytes, expectedEtag);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return delegate.putObject(key, bytes);
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return delegate.uploadFile(key, source);
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return delegate.downloadFile(key, target);
  }

  @Override
  public Optional<String> findLastFailure() {
    return delegate.findLastFailure();
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return delegate.deleteObjects(keys);
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return delegate.listObjects(prefix, startAfter);
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return delegate.listDirectories(prefix);
  }

  @Override
  public String getLocation(String key) {
    return delegate.getLocation(key);
  }

  @Override
  public void close() {}
}
