package io.tablelog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A thread-safe store of immutable byte strings. Operations on one key are linearizable, and no
 * reader sees a partially written object.
 *
 * <p>Methods do not throw: their futures fail with {@link StorageException}. An error is never
 * reported as an absent object. A key that violates {@link ObjectKeys} is a permanent error.
 *
 * <p>{@code getObject}, {@code getRange}, {@code headObject}, {@code createIfAbsent}, {@code
 * replaceIfMatch} and {@code putObject} make one attempt with a timeout, so that the caller
 * controls retries and hedging. The other operations retry transient errors. Callers must not
 * modify an array while a write of it is in progress.
 */
public interface ObjectStore extends AutoCloseable {
  /** Reads a whole object. The result is empty only if the store confirmed that it is absent. */
  CompletableFuture<Optional<StoredObject>> getObject(String key);

  /**
   * Reads {@code length} bytes from {@code offset}, or fewer if the object ends first. Fails with
   * {@link ObjectNotFoundException} if the object is absent.
   */
  CompletableFuture<byte[]> getRange(String key, long offset, int length);

  /** Reads an object's size and modification time. The result is empty if it is absent. */
  CompletableFuture<Optional<ObjectInfo>> headObject(String key);

  /**
   * Atomically creates an object unless the key exists. Sends one request. Permanent errors, such
   * as denied access, and {@link ThrottledException} fail the future. Other errors give {@link
   * CreateResult#UNKNOWN}.
   */
  CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes);

  /**
   * Atomically replaces an object if its {@link StoredObject#etag} is {@code expectedEtag}. The
   * result is false if the object has another ETag or is absent; an earlier request of the same
   * caller may have replaced it. After a retryable failure, the write may still take effect, under
   * the same condition.
   */
  CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag);

  /** Creates or replaces an object. After a retryable failure, the write may still take effect. */
  CompletableFuture<Void> putObject(String key, byte[] bytes);

  /** Creates or replaces an object with the content of the local file {@code source}. */
  CompletableFuture<Void> uploadFile(String key, Path source);

  /**
   * Returns an object's {@link StoredObject#etag}, or empty if it is absent. The default reads the
   * object once.
   */
  default CompletableFuture<Optional<String>> findEtag(String key) {
    return getObject(key).thenApply(object -> object.map(StoredObject::etag));
  }

  /**
   * Like {@link #uploadFile}, but only while {@link #findEtag} would return {@code expectedEtag}. A
   * result of false does not exclude that the write took effect. The default holds the file in
   * memory, and makes one attempt.
   */
  default CompletableFuture<Boolean> uploadFileIfMatch(
      String key, Path source, Optional<String> expectedEtag) {
    try {
      byte[] bytes = Files.readAllBytes(source);
      return expectedEtag.isPresent()
          ? replaceIfMatch(key, bytes, expectedEtag.get())
          : createIfAbsent(key, bytes).thenApply(CreateResult.CREATED::equals);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(
          new StorageException("Cannot read the upload source " + source + ": " + e, false, e));
    }
  }

  /**
   * Writes an object to the local file {@code target}, replacing it. The parent directory must
   * exist. Fails with {@link ObjectNotFoundException} if the object is absent.
   */
  CompletableFuture<Void> downloadFile(String key, Path target);

  /**
   * Describes the transient error of the request that ended last, if it had one. It explains a
   * timeout that expires while an operation is still being retried.
   */
  default Optional<String> findLastFailure() {
    return Optional.empty();
  }

  /**
   * Returns a view that lowers the latency of single requests at twice their cost, or this store if
   * it does not hedge. The view needs no closing.
   */
  default ObjectStore withImmediateHedging() {
    return this;
  }

  /** Deletes any number of keys, not atomically. Absent keys are ignored. */
  CompletableFuture<Void> deleteObjects(List<String> keys);

  /**
   * Lists one page of the keys that start with {@code prefix}, at any depth, in {@link
   * ObjectKeys#ORDER}.
   *
   * @param startAfter the last key of the previous page, or {@code ""} for the first page
   */
  CompletableFuture<ListPage> listObjects(String prefix, String startAfter);

  /**
   * Lists the sorted names, without slashes, of the immediate child directories that contain at
   * least one object.
   *
   * @param prefix a directory, with or without a trailing slash, or {@code ""} for the root
   */
  CompletableFuture<List<String>> listDirectories(String prefix);

  /**
   * Yields the same as the other form. A store that lists in pages splits the range at some of
   * {@code expectedNames}, which are sorted, and lists the parts concurrently.
   */
  default CompletableFuture<List<String>> listDirectories(
      String prefix, List<String> expectedNames) {
    return listDirectories(prefix);
  }

  /**
   * Returns the absolute path or the URI of a key or prefix, without I/O.
   *
   * @throws StorageException if {@code key} is invalid
   */
  String getLocation(String key);

  /** Releases threads and connections. Operations in progress may fail. */
  @Override
  void close();
}
