package io.tablelog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;

/** Publishes complete, durable files under a root directory, atomically across processes. */
final class DurableFileWriter {
  /** The child of the root that holds unpublished files. It is not part of the key space. */
  static final String STAGING_DIRECTORY = ".tablelog-staging";

  private static final String LOCK_FILE_NAME = "tablelog-replace.lock";
  private static final Duration ABANDONED_FILE_AGE = Duration.ofDays(1);
  private static final int MAX_PUBLISH_ATTEMPTS = 100;

  /** Writes a file's content to a path that does not exist. */
  interface Content {
    void writeTo(Path path) throws IOException;
  }

  private interface Publisher {
    boolean publishFile(Path stagedFile) throws IOException;
  }

  private final Path root;
  private final Path stagingDirectory;
  private volatile boolean initialized;

  DurableFileWriter(Path root) {
    this.root = root;
    this.stagingDirectory = root.resolve(STAGING_DIRECTORY);
  }

  /** Creates {@code target} and returns true, or returns false if it exists. */
  boolean createFile(Path target, Content content) throws IOException {
    return writeFile(
        target,
        content,
        stagedFile -> {
          try {
            // Unlike a rename, a hard link fails atomically when the target exists.
            Files.createLink(target, stagedFile);
            return true;
          } catch (FileAlreadyExistsException e) {
            if (Files.isDirectory(target)) {
              throw e;
            }
            return false;
          }
        });
  }

  /** Creates or replaces {@code target} and returns true. */
  boolean replaceFile(Path target, Content content) throws IOException {
    return writeFile(
        target, content, stagedFile -> runExclusively(() -> moveFile(stagedFile, target)));
  }

  /**
   * Replaces {@code target} and returns true if it exists and has the ETag {@code expectedEtag}.
   */
  boolean replaceIfMatch(Path target, Content content, String expectedEtag) throws IOException {
    // The first check only avoids creating the parent directories of an absent file.
    return Files.isRegularFile(target)
        && writeFile(
            target,
            content,
            stagedFile ->
                runExclusively(
                    () -> hasEtag(target, expectedEtag) && moveFile(stagedFile, target)));
  }

  /** Deletes {@code target} if it exists. The caller synchronizes its directory. */
  void deleteFile(Path target) throws IOException {
    initializeRoot();
    var unused = runExclusively(() -> Files.deleteIfExists(target));
  }

  /** Makes the directory entries from the root to {@code path} durable. */
  void syncParentDirectories(Path path) throws IOException {
    // Another process may have created any of these directories and not yet synchronized it.
    for (Path directory = path.getParent();
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      try {
        syncPath(directory);
      } catch (NoSuchFileException ignored) {
        // A concurrent delete removed the file and its empty directory.
      }
    }
  }

  /**
   * A file system has no conditional rename, so every change to an existing file holds one lock.
   * The operating system releases it when its process ends. Creation and reads need no lock.
   */
  private boolean runExclusively(IoOperation<Boolean> change) throws IOException {
    // A file lock belongs to the whole JVM. An interned string is one monitor for all class
    // loaders.
    synchronized (LOCK_FILE_NAME.intern()) {
      try (FileChannel channel =
          FileChannel.open(
              stagingDirectory.resolve(LOCK_FILE_NAME),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        var unused = channel.lock();
        return change.runOperation();
      }
    }
  }

  private static boolean hasEtag(Path file, String etag) throws IOException {
    return Files.isRegularFile(file)
        && StoredObject.computeEtag(Files.readAllBytes(file)).equals(etag);
  }

  private static boolean moveFile(Path stagedFile, Path target) throws IOException {
    Files.move(stagedFile, target, StandardCopyOption.ATOMIC_MOVE);
    return true;
  }

  private boolean writeFile(Path target, Content content, Publisher publisher) throws IOException {
    initializeRoot();
    Path stagedFile = stagingDirectory.resolve(UUID.randomUUID().toString());
    try {
      content.writeTo(stagedFile);
      syncPath(stagedFile);
      boolean published = publishWithParent(stagedFile, target, publisher);
      syncParentDirectories(target);
      return published;
    } finally {
      Files.deleteIfExists(stagedFile);
    }
  }

  private static boolean publishWithParent(Path stagedFile, Path target, Publisher publisher)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        Files.createDirectories(Objects.requireNonNull(target.getParent()));
        return publisher.publishFile(stagedFile);
      } catch (NoSuchFileException | FileAlreadyExistsException e) {
        // A concurrent delete may remove an empty parent directory during these two calls.
        if (attempt == MAX_PUBLISH_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Runs at the first write, so that a reader needs no write permission. */
  private void initializeRoot() throws IOException {
    if (initialized) {
      return;
    }
    Files.createDirectories(stagingDirectory);
    for (Path directory = root.getParent();
        directory != null && Files.isWritable(directory) && Files.isReadable(directory);
        directory = directory.getParent()) {
      syncPath(directory);
    }
    deleteAbandonedFiles();
    initialized = true;
  }

  private void deleteAbandonedFiles() throws IOException {
    Instant cutoff = Instant.now().minus(ABANDONED_FILE_AGE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(stagingDirectory)) {
      for (Path file : files) {
        try {
          if (!file.endsWith(LOCK_FILE_NAME)
              && Files.getLastModifiedTime(file).toInstant().isBefore(cutoff)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException ignored) {
          // Its writer has published it.
        }
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
