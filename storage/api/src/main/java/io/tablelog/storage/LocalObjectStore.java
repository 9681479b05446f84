package io.tablelog.storage;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A store in a directory of a POSIX file system with hard links. Each object is one file, and any
 * number of processes may share the directory. A write is durable before its future completes.
 * Unlike in S3, a key cannot also be the directory of another key.
 */
public final class LocalObjectStore implements ObjectStore {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_THREAD_COUNT = 64;

  /** The kernel has written back a directory entry of this age even without fsync. */
  private static final Duration WRITEBACK_DELAY = Duration.ofMinutes(1);

  private interface FileReader<T> {
    T readFile(FileChannel channel, BasicFileAttributes attributes) throws IOException;
  }

  private final Path root;
  private final DurableFileWriter writer;
  private final DirectoryLister lister;
  private final BlockingExecutor executor =
      new BlockingExecutor("tablelog-local-store", MAX_THREAD_COUNT);

  /** Opens the store in {@code rootDirectory}, which the first write creates if necessary. */
  public LocalObjectStore(Path rootDirectory) {
    this.root = rootDirectory.toAbsolutePath().normalize();
    RootIdentity identity = new RootIdentity(root);
    this.lister = new DirectoryLister(root, identity);
    this.writer = new DurableFileWriter(root, identity);
  }

  @Override
  public CompletableFuture<Optional<StoredObject>> getObject(String key) {
    return submitIo(
        key,
        () ->
            readObject(
                key,
                (channel, attributes) ->
                    new StoredObject(
                        Channels.newInputStream(channel).readAllBytes(),
                        CreationTimes.resolveTime(
                            root.resolve(key), attributes.lastModifiedTime()))));
  }

  @Override
  public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
    return submitIo(
        key,
        () -> {
          ObjectKeys.validateRange(key, offset, length);
          return requireObject(
              key,
              (channel, attributes) -> {
                long start = Math.min(offset, channel.size());
                byte[] bytes = new byte[(int) Math.min(length, channel.size() - start)];
                new DataInputStream(Channels.newInputStream(channel.position(start)))
                    .readFully(bytes);
                return bytes;
              });
        });
  }

  @Override
  public CompletableFuture<Optional<ObjectInfo>> headObject(String key) {
    return submitIo(
        key,
        () ->
            readObject(
                key,
                (channel, attributes) ->
                    DirectoryLister.describeFile(key, root.resolve(key), attributes)));
  }

  @Override
  public CompletableFuture<CreateResult> createIfAbsent(String key, byte[] bytes) {
    return submitIo(
        key,
        () ->
            writer.createFile(resolveKey(key), path -> Files.write(path, bytes))
                ? CreateResult.CREATED
                : CreateResult.ALREADY_EXISTS);
  }

  @Override
  public CompletableFuture<Boolean> replaceIfMatch(String key, byte[] bytes, String expectedEtag) {
    return submitIo(
        key,
        () ->
            writer.replaceIfMatch(resolveKey(key), path -> Files.write(path, bytes), expectedEtag));
  }

  @Override
  public CompletableFuture<Void> putObject(String key, byte[] bytes) {
    return submitWrite(
        key, () -> writer.replaceFile(resolveKey(key), path -> Files.write(path, bytes)));
  }

  @Override
  public CompletableFuture<Void> uploadFile(String key, Path source) {
    return submitWrite(
        key,
        () ->
            writer.replaceFile(
                resolveKey(key),
                path -> {
                  // A stream copy does not inherit the permissions of a private temporary file.
                  try (InputStream input = Files.newInputStream(source)) {
                    Files.copy(input, path);
                  }
                }));
  }

  @Override
  public CompletableFuture<Void> downloadFile(String key, Path target) {
    return submitWrite(
        key,
        () ->
            requireObject(
                key,
                (channel, attributes) -> {
                  try (OutputStream output = Files.newOutputStream(target)) {
                    return Channels.newInputStream(channel).transferTo(output);
                  }
                }));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    List<String> copiedKeys = List.copyOf(keys);
    return submitWrite("", () -> deleteFiles(copiedKeys.stream().map(this::resolveKey).toList()));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(String prefix, String startAfter) {
    return submitIo(
        prefix,
        () ->
            ListPage.limitObjects(
                lister.listObjects(
                    ObjectKeys.validatePrefix(prefix), startAfter, ListPage.MAX_OBJECT_COUNT + 1)));
  }

  @Override
  public CompletableFuture<List<String>> listDirectories(String prefix) {
    return submitIo(prefix, () -> lister.listDirectories(ObjectKeys.toDirectoryPrefix(prefix)));
  }

  @Override
  public String getLocation(String key) {
    String rootLocation = root.toString();
    return (rootLocation.endsWith("/") ? rootLocation : rootLocation + "/")
        + ObjectKeys.validatePrefix(key);
  }

  /** Waits for abandoned operations, so that the caller can then move or delete the directory. */
  @Override
  public void close() {
    executor.closeAndWait(CLOSE_TIMEOUT);
  }

  private Path resolveKey(String key) {
    Path path = root.resolve(ObjectKeys.validateKey(key));
    if (path.startsWith(root.resolve(DurableFileWriter.STAGING_DIRECTORY))) {
      throw new StorageException("Invalid object key \"" + key + "\": it is reserved", false);
    }
    return path;
  }

  private <T> T requireObject(String key, FileReader<T> reader) throws IOException {
    return readObject(key, reader).orElseThrow(() -> new ObjectNotFoundException(key));
  }

  private <T> Optional<T> readObject(String key, FileReader<T> reader) throws IOException {
    Path path = resolveKey(key);
    BasicFileAttributes attributes = lister.findAttributes(path).orElse(null);
    if (attributes == null || !attributes.isRegularFile()) {
      return Optional.empty();
    }
    FileChannel channel;
    try {
      channel = FileChannel.open(path);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    try (channel) {
      // The writer may not have reached its fsync yet. Without this one, a reader could report a
      // commit that a power failure then removes.
      if (attributes.lastModifiedTime().toInstant().isAfter(Instant.now().minus(WRITEBACK_DELAY))) {
        writer.syncParentDirectories(path);
      }
      return Optional.of(reader.readFile(channel, attributes));
    }
  }

  /** Returns the number of directories that changed. */
  private int deleteFiles(List<Path> paths) throws IOException {
    Map<Path, Path> deletedFileByDirectory = new HashMap<>();
    for (Path path : paths) {
      if (lister.isRegularFile(path)) {
        writer.deleteFile(path);
        deletedFileByDirectory.put(path.getParent(), path);
      }
    }
    for (Path path : deletedFileByDirectory.values()) {
      deleteEmptyParents(path);
      writer.syncParentDirectories(path);
    }
    return deletedFileByDirectory.size();
  }

  private void deleteEmptyParents(Path path) throws IOException {
    for (Path directory = path.getParent();
        directory != null
            && !directory.equals(root)
            && Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS);
        directory = directory.getParent()) {
      try {
        Files.deleteIfExists(directory);
      } catch (DirectoryNotEmptyException e) {
        return;
      }
    }
  }

  private CompletableFuture<Void> submitWrite(String key, IoOperation<?> operation) {
    return submitIo(key, operation).thenAccept(result -> {});
  }

  private <T> CompletableFuture<T> submitIo(String key, IoOperation<T> operation) {
    return executor.submitOperation(
        () -> {
          try {
            return operation.runOperation();
          } catch (IOException | InvalidPathException e) {
            throw new StorageException(
                "File system operation failed for %s/%s: %s".formatted(root, key, e),
                Objects.requireNonNullElse(
                    e instanceof FileSystemException withPath
                        ? withPath.getReason()
                        : e.getMessage(),
                    e.getClass().getSimpleName()),
                false,
                e);
          }
        });
  }
}
