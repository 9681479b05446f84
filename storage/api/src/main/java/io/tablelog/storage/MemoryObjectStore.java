package io.tablelog.storage;

import static io.tablelog.storage.ObjectKeys.validateKey;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** An in-memory store. Every future is complete when its method returns. */
public final class MemoryObjectStore implements ObjectStore {
  private static final AtomicLong STORE_COUNT = new AtomicLong();

  private final String rootLocation = "memory://" + STORE_COUNT.incrementAndGet() + "/";
  private final NavigableMap<String, StoredObject> objects =
      new ConcurrentSkipListMap<>(ObjectKeys.ORDER);
  private final InstantSource clock;

  /** Creates an empty store that takes modification times from {@code clock}. */
  public MemoryObjectStore(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return runNow(
        () ->
            findObject(key)
                .map(
                    object ->
                        new StoredObject(
                            object.bytes().clone(), object.lastModified(), object.etag())));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return runNow(
        () -> {
          ObjectKeys.validateRange(key, offset, length);
          byte[] bytes = requireBytes(key);
          return Arrays.copyOfRange(
              bytes,
              (int) Math.min(offset, bytes.length),
              (int) Math.min(offset + length, bytes.length));
        });
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return runNow(() -> findObject(key).map(object -> describeObject(key, object)));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return runNow(
        () ->
            objects.putIfAbsent(validateKey(key), createObject(bytes)) == null
                ? CreateResult.CREATED
                : CreateResult.ALREADY_EXISTS);
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return runNow(
        () -> {
          StoredObject replacement = createObject(bytes);
          return replacement.equals(
              objects.computeIfPresent(
                  validateKey(key),
                  (unused, current) ->
                      current.etag().equals(expectedEtag) ? replacement : current));
        });
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return runNow(() -> validateKey(key))
        .thenAccept(validKey -> objects.put(validKey, createObject(bytes)));
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return runNow(() -> Files.readAllBytes(source)).thenCompose(bytes -> putObject(key, bytes));
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return runNow(() -> Files.write(target, requireBytes(key))).thenAccept(path -> {});
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return runNow(() -> keys.stream().map(ObjectKeys::validateKey).toList())
        .thenAccept(validKeys -> validKeys.forEach(objects::remove));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return runNow(
        () -> {
          ObjectKeys.validatePrefix(prefix);
          Map<String, StoredObject> candidates =
              ObjectKeys.ORDER.compare(startAfter, prefix) < 0
                  ? objects.tailMap(prefix, true)
                  : objects.tailMap(startAfter, false);
          List<ObjectInfo> page = new ArrayList<>();
          for (Map.Entry<String, StoredObject> entry : candidates.entrySet()) {
            if (!entry.getKey().startsWith(prefix) || page.size() > ListPage.MAX_OBJECT_COUNT) {
              break;
            }
            page.add(describeObject(entry.getKey(), entry.getValue()));
          }
          return ListPage.limitObjects(page);
        });
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return runNow(
        () -> {
          String directory = ObjectKeys.toDirectoryPrefix(prefix);
          TreeSet<String> names = new TreeSet<>(ObjectKeys.ORDER);
          for (String key : objects.tailMap(directory, true).keySet()) {
            if (!key.startsWith(directory)) {
              break;
            }
            int slashIndex = key.indexOf('/', directory.length());
            if (slashIndex >= 0) {
              names.add(key.substring(directory.length(), slashIndex));
            }
          }
          return List.copyOf(names);
        });
  }

  @Override
  public String getLocation(String key) {
    return rootLocation + ObjectKeys.validatePrefix(key);
  }

  @Override
  public void close() {}

  private Optional<StoredObject> findObject(String key) {
    return Optional.ofNullable(objects.get(validateKey(key)));
  }

  private byte[] requireBytes(String key) {
    return findObject(key).orElseThrow(() -> new ObjectNotFoundException(key)).bytes();
  }

  private StoredObject createObject(byte[] bytes) {
    return new StoredObject(bytes.clone(), clock.instant());
  }

  private static ObjectInfo describeObject(String key, StoredObject object) {
    return new ObjectInfo(key, object.bytes().length, object.lastModified());
  }

  private static <T> CompletableFuture<T> runNow(IoOperation<T> operation) {
    try {
      return CompletableFuture.completedFuture(operation.runOperation());
    } catch (StorageException e) {
      return CompletableFuture.failedFuture(e);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(
          new StorageException("Local file access failed: " + e, false, e));
    }
  }
}
