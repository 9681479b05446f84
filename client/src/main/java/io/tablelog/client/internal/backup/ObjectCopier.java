package io.tablelog.client.internal.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Copies immutable objects between two table directories, within a limit on the requests and bytes
 * in flight. One thread starts the copies. An object that the source lacks, or has with another
 * size or checksum, fails with {@link DamagedPartException}.
 */
public final class ObjectCopier implements AutoCloseable {
  /** Allows 256 small objects, 8 large ones, or 128 MiB in memory. */
  private static final int MAX_PERMIT_COUNT = 256;

  private static final int MAX_OBJECT_PERMIT_COUNT = 32;
  private static final long BYTES_PER_PERMIT = 512 << 10;

  /** A larger object passes through a temporary file, and is worth a check for an earlier copy. */
  private static final long MAX_BUFFERED_BYTE_COUNT = 4 << 20;

  private final PartStore source;
  private final ObjectStore target;
  private final boolean isRetry;
  private final int totalPermitCount;
  private final Semaphore permits;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final AtomicLong objectCount;
  private final AtomicLong byteCount;
  private final ScratchDirectory scratch =
      new ScratchDirectory(Path.of(System.getProperty("java.io.tmpdir")));

  /**
   * Adds what it copies to {@code objectCount} and {@code byteCount}.
   *
   * @param failedPassCount the preceding passes that failed. Each divides the concurrency by four,
   *     because uploads time each other out on a slow link. Their copies are not repeated.
   */
  public ObjectCopier(
      PartStore source,
      ObjectStore target,
      int failedPassCount,
      AtomicLong objectCount,
      AtomicLong byteCount) {
    this.isRetry = failedPassCount > 0;
    this.totalPermitCount = MAX_PERMIT_COUNT >> (2 * Math.min(failedPassCount, 3));
    this.permits = new Semaphore(totalPermitCount);
    this.source = source;
    this.target = target;
    this.objectCount = objectCount;
    this.byteCount = byteCount;
  }

  /**
   * Starts to copy a data file or a Puffin object.
   *
   * @param isExact false if {@code minByteCount} is only the end of one vector
   * @param mayExist whether to look for an earlier copy first
   */
  void startFile(String key, long minByteCount, boolean isExact, boolean mayExist) {
    boolean isLarge = minByteCount > MAX_BUFFERED_BYTE_COUNT;
    startCopy(
        minByteCount,
        () ->
            copyUnlessPresent(
                key,
                mayExist || isLarge,
                () ->
                    isExact && !isLarge
                        ? copyInMemory(key, minByteCount)
                        : copyThroughFile(key, minByteCount, isExact)));
  }

  void startPart(PartReference part, boolean mayExist) {
    String key = part.getKey();
    startCopy(
        part.getByteCount(),
        () ->
            copyUnlessPresent(
                key,
                mayExist,
                () -> source.readPart(part).thenCompose(bytes -> putBytes(key, bytes))));
  }

  /** Starts to copy a metadata object of unknown size, if the source has it. */
  void startOptionalObject(String key, boolean mayExist) {
    startCopy(
        MAX_BUFFERED_BYTE_COUNT,
        () ->
            copyUnlessPresent(
                key,
                mayExist,
                () ->
                    source
                        .getObjectStore()
                        .getObject(key)
                        .thenCompose(
                            found ->
                                found.isEmpty()
                                    ? completedFuture(null)
                                    : putBytes(key, found.get().bytes()))));
  }

  /** Waits for all started copies, and throws the first failure. */
  void awaitCopies() {
    awaitIdle();
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw Failures.translateFailure(failure);
    }
  }

  /** Waits until all started copies have succeeded or failed. */
  public void awaitIdle() {
    acquirePermits(totalPermitCount);
    permits.release(totalPermitCount);
  }

  /** Deletes the temporary files, which fails the copies that still use one. */
  @Override
  public void close() {
    scratch.close();
  }

  private void startCopy(long objectByteCount, Supplier<CompletableFuture<Void>> copy) {
    if (firstFailure.get() != null) {
      awaitCopies();
    }
    int permitCount =
        (int)
            Math.min(
                Math.min(MAX_OBJECT_PERMIT_COUNT, totalPermitCount),
                1 + objectByteCount / BYTES_PER_PERMIT);
    acquirePermits(permitCount);
    Futures.observeOutcome(
        Futures.callOperation(copy),
        unused -> permits.release(permitCount),
        failure -> {
          firstFailure.compareAndSet(null, failure);
          permits.release(permitCount);
        });
  }

  private void acquirePermits(int permitCount) {
    try {
      permits.acquire(permitCount);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new TablelogException("The calling thread was interrupted", interrupt);
    }
  }

  private CompletableFuture<Void> copyUnlessPresent(
      String key, boolean mayExist, Supplier<CompletableFuture<Void>> copy) {
    return mayExist || isRetry
        ? target
            .headObject(key)
            .thenCompose(found -> found.isPresent() ? completedFuture(null) : copy.get())
        : copy.get();
  }

  private CompletableFuture<Void> copyInMemory(String key, long expectedByteCount) {
    return source
        .getObjectStore()
        .getObject(key)
        .thenCompose(
            found -> {
              byte[] bytes = found.orElseThrow(() -> reportAbsence(key)).bytes();
              checkSize(key, bytes.length, expectedByteCount, /* isExact= */ true);
              return putBytes(key, bytes);
            });
  }

  private CompletableFuture<Void> putBytes(String key, byte[] bytes) {
    return target.putObject(key, bytes).thenRun(() -> countObject(bytes.length));
  }

  private CompletableFuture<Void> copyThroughFile(String key, long minByteCount, boolean isExact) {
    Path file;
    try {
      file = Files.createTempFile(scratch.getPath(), "backup-", null);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create a temporary file for " + key + ": " + e, e);
    }
    return Futures.recoverFailure(
            source.getObjectStore().downloadFile(key, file),
            ObjectNotFoundException.class,
            absence -> CompletableFuture.failedFuture(reportAbsence(key)))
        .thenComposeAsync(
            unused -> {
              long fileByteCount = file.toFile().length();
              checkSize(key, fileByteCount, minByteCount, isExact);
              return target.uploadFile(key, file).thenRun(() -> countObject(fileByteCount));
            },
            source.getScheduler().getBackgroundExecutor())
        .whenComplete((unused, failure) -> file.toFile().delete());
  }

  private void countObject(long objectByteCount) {
    objectCount.incrementAndGet();
    byteCount.addAndGet(objectByteCount);
  }

  private static void checkSize(String key, long actual, long expected, boolean isExact) {
    if (actual < expected || (isExact && actual > expected)) {
      throw new DamagedPartException(
          key, "it has byteCount=%d, expected %d".formatted(actual, expected));
    }
  }

  private static DamagedPartException reportAbsence(String key) {
    return new DamagedPartException(key, "it is missing");
  }
}
