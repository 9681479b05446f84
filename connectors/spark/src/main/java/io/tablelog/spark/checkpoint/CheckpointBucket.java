package io.tablelog.spark.checkpoint;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.spark.session.Interrupts;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.slf4j.LoggerFactory;

/**
 * Blocking requests to the bucket of a checkpoint. Thread-safe. Each method retries transient
 * errors for {@link #RETRY_PERIOD}, and then throws {@link StorageException}.
 */
final class CheckpointBucket {
  private static final Duration RETRY_PERIOD = Duration.ofMinutes(2);
  private static final int MAX_UPLOAD_COUNT = 8;

  /** The errors with which a store refuses the condition of a PUT, as opposed to its sender. */
  private static final Pattern UNSUPPORTED_CONDITION =
      Pattern.compile("\\b(501|NotImplemented|InvalidArgument|InvalidRequest)\\b");

  /** What is known about the store's support for create-if-absent. */
  enum Support {
    UNKNOWN,
    CONFIRMED,
    MISSING
  }

  private final ObjectStore store;
  private final ObjectStore unhedgedStore;
  private volatile Support support = Support.UNKNOWN;

  CheckpointBucket(ObjectStore store) {
    this.store = new HedgingObjectStore(store, SystemScheduler.getInstance());
    this.unhedgedStore = store;
  }

  Support getSupport() {
    return support;
  }

  static boolean refusesCondition(StorageException failure) {
    return !failure.isRetryable() && UNSUPPORTED_CONDITION.matcher(failure.getReason()).find();
  }

  private void recordMissingSupport(String reason) {
    support = Support.MISSING;
    LoggerFactory.getLogger(CheckpointBucket.class)
        .warn(
            "Checkpoints in {} use Spark's file manager, which is slower and does not fence a paused driver: {}",
            store.getLocation(""),
            reason);
  }

  boolean hasFile(Path path) {
    return awaitRequest(() -> store.headObject(getKey(path))).isPresent();
  }

  boolean hasFileOrDirectory(Path path) {
    return awaitRequest(
        () ->
            store
                .listObjects(getPrefix(path), "")
                .thenCombine(
                    store.headObject(getKey(path)),
                    (page, file) -> !page.objects().isEmpty() || file.isPresent()));
  }

  /** Lists the files directly in {@code directory}. */
  List<FileStatus> listFiles(Path directory) {
    String prefix = getPrefix(directory);
    List<FileStatus> files = new ArrayList<>();
    for (ObjectInfo object : awaitRequest(() -> listObjects(prefix))) {
      String name = object.key().substring(prefix.length());
      if (!name.isEmpty() && !name.contains("/")) {
        long modifiedMillis = object.lastModified().toEpochMilli();
        files.add(
            new FileStatus(
                object.byteCount(), false, 1, 0, modifiedMillis, new Path(directory, name)));
      }
    }
    return files;
  }

  /** Reads up to {@code maxByteCount} bytes of each file concurrently. An absent one is empty. */
  List<Optional<byte[]>> readFiles(List<Path> paths, int maxByteCount) {
    return awaitRequest(
        () ->
            Futures.collectResults(
                paths.stream().map(path -> readPrefix(path, maxByteCount)).toList()));
  }

  /** Creates a file unless it exists. Returns whether it has exactly {@code content} afterwards. */
  boolean createFile(Path path, byte[] content) {
    boolean probes = support != Support.CONFIRMED;
    if ((probes && hasFile(path)) || sendCreate(path, content) == CreateResult.ALREADY_EXISTS) {
      // An earlier copy of this request may have created the file.
      return Arrays.equals(
          content, readFiles(List.of(path), content.length + 1).get(0).orElse(null));
    }
    // Repeating the first write tests the store without another object, or a right to one.
    if (probes && sendCreate(path, content) == CreateResult.CREATED) {
      recordMissingSupport("the store ignores If-None-Match");
    } else {
      support = Support.CONFIRMED;
    }
    return true;
  }

  /**
   * Atomically replaces a file. {@code check} runs after the file is read, and the write fails and
   * is repeated if the file changes afterwards, so a pause cannot outdate the check unnoticed.
   */
  void replaceFile(Path path, byte[] content, Runnable check) {
    boolean isStored = false;
    while (!isStored) {
      Optional<StoredObject> current = awaitRequest(() -> store.getObject(getKey(path)));
      check.run();
      isStored =
          current.isEmpty()
              ? createFile(path, content)
              : Arrays.equals(content, current.get().bytes())
                  || awaitRequest(
                      () -> store.replaceIfMatch(getKey(path), content, current.get().etag()));
    }
  }

  /**
   * Like {@link #replaceFile}, for the content of a local file. It is still atomic on a store that
   * refuses the condition.
   */
  void uploadFile(Path path, File source, Runnable check) {
    String key = getKey(path);
    for (int uploadCount = 0; uploadCount < MAX_UPLOAD_COUNT; uploadCount++) {
      Optional<String> etag = awaitRequest(() -> unhedgedStore.findEtag(key));
      check.run();
      try {
        if (awaitRequest(() -> unhedgedStore.uploadFileIfMatch(key, source.toPath(), etag))) {
          return;
        }
      } catch (StorageException e) {
        if (!refusesCondition(e)) {
          throw e;
        }
        check.run();
        awaitRequest(() -> store.uploadFile(key, source.toPath()));
        return;
      }
    }
    throw new StorageException(
        "%s changed during each of %s uploads".formatted(path, MAX_UPLOAD_COUNT), true);
  }

  void deleteFile(Path path) {
    awaitRequest(() -> store.deleteObjects(List.of(getKey(path))));
  }

  private CreateResult sendCreate(Path path, byte[] content) {
    try {
      return awaitRequest(() -> store.createIfAbsent(getKey(path), content));
    } catch (StorageException e) {
      if (support == Support.UNKNOWN && refusesCondition(e)) {
        recordMissingSupport(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  private CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    List<ObjectInfo> objects = new ArrayList<>();
    return Listings.visitRange(store, prefix, "", null, objects::addAll)
        .thenApply(unused -> objects);
  }

  private CompletableFuture<Optional<byte[]>> readPrefix(Path path, int maxByteCount) {
    return Futures.recoverFailure(
        store.getRange(getKey(path), 0, maxByteCount).thenApply(Optional::of),
        ObjectNotFoundException.class,
        absent -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Needs no backoff, because the store fails only after seconds of its own retries. */
  @CanIgnoreReturnValue
  private static <T> T awaitRequest(Supplier<CompletableFuture<T>> request) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return callInterruptibly(() -> Interrupts.awaitResult(request.get()));
      } catch (CompletionException e) {
        Throwable cause = Futures.unwrapFailure(e);
        boolean isTransient = cause instanceof StorageException failure && failure.isRetryable();
        if (!isTransient || System.nanoTime() - startNanos > RETRY_PERIOD.toNanos()) {
          Throwables.throwIfUnchecked(cause);
          throw e;
        }
      }
    }
  }

  private static String getKey(Path path) {
    return path.toUri().getPath().replaceFirst("^/", "");
  }

  private static String getPrefix(Path directory) {
    return ObjectKeys.toDirectoryPrefix(getKey(directory));
  }
}
