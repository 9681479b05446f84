package io.tablelog.client.internal.replica;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A warehouse in which the replica in {@code directory} has no guards, and a log that ends at
 * {@code publishedSequence}. It cannot create a log object.
 */
record PublishedView(ObjectStore warehouse, String directory, long publishedSequence)
    implements ObjectStore {
  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    if (key.equals(directory + "/" + LogHint.KEY)) {
      byte[] hint = Long.toString(publishedSequence).getBytes(US_ASCII);
      return completedFuture(Optional.of(new StoredObject(hint, Instant.EPOCH, "hint")));
    }
    return isHidden(key) ? completedFuture(Optional.empty()) : warehouse.getObject(mapKey(key));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return warehouse.getRange(mapKey(key), offset, length);
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return isHidden(key) ? completedFuture(Optional.empty()) : warehouse.headObject(mapKey(key));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return failedFuture(new StorageException("Cannot create " + key + " in a replica", false));
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return warehouse.replaceIfMatch(mapKey(key), bytes, expectedEtag);
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return warehouse.putObject(key, bytes);
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return warehouse.uploadFile(key, source);
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return warehouse.downloadFile(key, target);
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return warehouse.deleteObjects(keys);
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return warehouse
        .listObjects(prefix, startAfter)
        .thenApply(
            page -> {
              List<ObjectInfo> visible =
                  page.objects().stream().filter(object -> !isHidden(object.key())).toList();
              return new ListPage(visible, page.truncated() && !visible.isEmpty());
            });
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return warehouse.listDirectories(prefix);
  }

  @Override
  public String getLocation(String key) {
    return warehouse.getLocation(key);
  }

  @Override
  public void close() {}

  private String mapKey(String key) {
    return parseSequence(key) == 1 ? directory + "/" + Replica.FIRST_OBJECT_KEY : key;
  }

  private boolean isHidden(String key) {
    return parseSequence(key) > publishedSequence;
  }

  /** Returns 0 unless {@code key} is that of one of the replica's log objects. */
  private long parseSequence(String key) {
    return key.startsWith(directory + "/" + LogFile.KEY_PREFIX)
        ? LogFile.parseKey(key.substring(directory.length() + 1)).orElse(0L)
        : 0;
  }
}
