package io.tablelog.parquet.write;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file that is being written: in memory at first, and in a temporary file once they
 * are spilled. It keeps no file descriptor open.
 */
final class FileContent {
  private static final int MAX_SINGLE_REQUEST_BYTE_COUNT = 4 << 20;

  private final Supplier<Path> directory;
  private final List<byte[]> bufferedParts = new ArrayList<>();
  private @Nullable Path temporaryFile;
  private long byteCount;

  FileContent(Supplier<Path> directory) {
    this.directory = directory;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Appends {@code bytes} without copying them. */
  void appendBytes(byte[] bytes) {
    bufferedParts.add(bytes);
    byteCount += bytes.length;
  }

  /** Moves the buffered bytes to the temporary file, and returns its path. */
  @CanIgnoreReturnValue
  Path spillBytes() throws IOException {
    if (temporaryFile == null) {
      temporaryFile = Files.createTempFile(directory.get(), null, ".parquet");
    }
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(temporaryFile, StandardOpenOption.APPEND))) {
      for (byte[] part : bufferedParts) {
        output.write(part);
      }
    }
    bufferedParts.clear();
    return temporaryFile;
  }

  byte[] readBytes() throws IOException {
    return temporaryFile == null ? concatenateParts() : Files.readAllBytes(spillBytes());
  }

  /** Returns whether the content is in memory, and fits one request. */
  boolean isSmall() {
    return temporaryFile == null && byteCount <= MAX_SINGLE_REQUEST_BYTE_COUNT;
  }

  /** Uploads the content, and then deletes the temporary file. */
  CompletableFuture<Void> uploadContent(ObjectStore store, String key) {
    if (!isSmall()) {
      return uploadFile(store, key);
    }
    // A file transfer outlasts a longer outage than a single request does.
    return Futures.recoverFailure(
        store.putObject(key, concatenateParts()),
        StorageException.class,
        failure ->
            failure.isRetryable()
                ? uploadFile(store, key)
                : CompletableFuture.failedFuture(failure));
  }

  private byte[] concatenateParts() {
    return Bytes.concat(bufferedParts.toArray(byte[][]::new));
  }

  private void discardContent() {
    bufferedParts.clear();
    if (temporaryFile != null) {
      temporaryFile.toFile().delete();
    }
  }

  private CompletableFuture<Void> uploadFile(ObjectStore store, String key) {
    try {
      return store
          .uploadFile(key, spillBytes())
          .whenComplete((unused, failure) -> discardContent());
    } catch (IOException e) {
      discardContent();
      return CompletableFuture.failedFuture(e);
    }
  }
}
