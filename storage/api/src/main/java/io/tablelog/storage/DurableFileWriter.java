package io.tablelog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Publishes complete, durable files under a root directory, atomically across processes. */
final class DurableFileWriter {
  /** The child of the root that holds unpublished files. It is not part of the key space. */
  static final String STAGING_DIRECTORY = ".tablelog-staging";

  private static final Duration ABANDONED_FILE_AGE = Duration.ofDays(1);
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);
  private static final String CREATED_FILE_PREFIX = "create-";
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final long BACKOFF_NANOS_PER_ATTEMPT = Duration.ofMillis(1).toNanos();

  /** Writes a file's content to a path that does not exist. */
  interface Content {
    void writeTo(Path path) throws IOException;
  }

  private interface Publisher {
    boolean publishFile(Path stagedFile) throws IOException;
  }

  private final Path root;
  private final RootIdentity identity;
  private final DirectoryLister lister;
  private final Path stagingDirectory;
  private final ChangeIntents intents;
  private volatile boolean initialized;
  private volatile long nextSweepNanos = System.nanoTime();

  DurableFileWriter(Path root, RootIdentity identity) {
    this.identity = identity;
    this.root = root;
    this.lister = new DirectoryLister(root, identity);
    this.stagingDirectory = root.resolve(STAGING_DIRECTORY);
    this.intents = new ChangeIntents(root, stagingDirectory);
  }

  /** Creates {@code target} and returns true, or returns false if it exists. */
  boolean createFile(Path target, Content content) throws IOException {
    return writeFile(
        target,
        CREATED_FILE_PREFIX,
        path -> {
          content.writeTo(path);
          CreationTimes.setPlaceholder(path);
        },
        stagedFile -> {
          try {
            // Unlike a rename, a hard link fails atomically when the target exists.
            Files.createLink(target, stagedFile);
            CreationTimes.replacePlaceholder(target);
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
        target,
        /* namePrefix= */ "",
        content,
        stagedFile -> {
          intents.replaceFile(target, stagedFile);
          return true;
        });
  }

  /**
   * Replaces {@code target} and returns true if it exists and has the ETag {@code expectedEtag}.
   */
  boolean replaceIfMatch(Path target, Content content, String expectedEtag) throws IOException {
    IoOperation<Boolean> condition = () -> hasEtag(target, expectedEtag);
    // The first check avoids revoking other changes, and creating directories, without need.
    return condition.runOperation()
        && writeFile(
            target,
            /* namePrefix= */ "",
            content,
            stagedFile -> intents.replaceFileIf(target, stagedFile, condition));
  }

  /** Deletes {@code target} if it exists. The caller synchronizes its directory. */
  void deleteFile(Path target) throws IOException {
    initializeRoot();
    deleteAbandonedFiles();
    var unused =
        retryChange(
            () -> {
              boolean exists = lister.isRegularFile(target);
              if (exists) {
                intents.deleteFile(target);
              }
              return exists;
            });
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

  private boolean hasEtag(Path file, String etag) throws IOException {
    try {
      return lister.isRegularFile(file)
          && StoredObject.computeEtag(Files.readAllBytes(file)).equals(etag);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private boolean writeFile(Path target, String namePrefix, Content content, Publisher publisher)
      throws IOException {
    initializeRoot();
    deleteAbandonedFiles();
    Path stagedFile = stagingDirectory.resolve(namePrefix + UUID.randomUUID());
    try {
      content.writeTo(stagedFile);
      syncPath(stagedFile);
      boolean published =
          retryChange(
              () -> {
                Files.createDirectories(Objects.requireNonNull(target.getParent()));
                return publisher.publishFile(stagedFile);
              });
      syncParentDirectories(target);
      return published;
    } finally {
      Files.deleteIfExists(stagedFile);
    }
  }

  /**
   * Repeats {@code change} if a concurrent one revokes it or deletes its empty parent directory.
   */
  private static boolean retryChange(IoOperation<Boolean> change) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return change.runOperation();
      } catch (NoSuchFileException | FileAlreadyExistsException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(
            ThreadLocalRandom.current().nextLong(attempt * BACKOFF_NANOS_PER_ATTEMPT));
      }
    }
  }

  /** Runs at the first write, so that a reader needs no write permission. */
  private void initializeRoot() throws IOException {
    identity.checkUnchanged();
    if (initialized) {
      return;
    }

    Files.createDirectories(stagingDirectory);
    for (Path directory = root.getParent();
        directory != null && Files.isWritable(directory) && Files.isReadable(directory);
        directory = directory.getParent()) {
      syncPath(directory);
    }
    initialized = true;
  }

  /**
   * What killed processes leave may hold erased rows, so a running process keeps looking for it.
   */
  private void deleteAbandonedFiles() throws IOException {
    if (System.nanoTime() - nextSweepNanos < 0) {
      return;
    }
    nextSweepNanos = System.nanoTime() + SWEEP_INTERVAL.toNanos();
    Instant cutoff = Instant.now().minus(ABANDONED_FILE_AGE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(stagingDirectory)) {
      for (Path file : files) {
        try {
          if (hasTakenEffect(file)
              || CreationTimes.resolveTime(file, Files.getLastModifiedTime(file))
                  .isBefore(cutoff)) {
            ChangeIntents.deleteStagingEntry(file);
          }
        } catch (NoSuchFileException | AccessDeniedException ignored) {
          // Its writer has published it, or is another user.
        }
      }
    }
  }

  private static boolean hasTakenEffect(Path entry) throws IOException {
    return entry.getFileName().toString().startsWith(CREATED_FILE_PREFIX)
        ? (int) Files.getAttribute(entry, "unix:nlink") > 1
        : ChangeIntents.holdsDeletedFile(entry);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
