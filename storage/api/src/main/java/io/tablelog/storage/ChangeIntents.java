package io.tablelog.storage;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/**
 * Replaces and deletes files without a lock, so that a stopped process delays no other.
 *
 * <p>A file system has no conditional rename. Each change therefore creates an <i>intent</i> in the
 * staging directory, revokes the conflicting intents by deleting them, and takes effect with one
 * rename that needs its own intent. Of two overlapping changes, the later intent's owner sees the
 * earlier intent, so nothing changes a file between the check of a condition and its rename. A
 * revoked change throws {@link NoSuchFileException}, has no effect, and can be retried.
 */
final class ChangeIntents {
  private static final String CONDITIONAL_TAG = "conditional-";
  private static final String DELETED_FILE_NAME = "deleted";

  private final Path root;
  private final Path stagingDirectory;

  ChangeIntents(Path root, Path stagingDirectory) {
    this.root = root;
    this.stagingDirectory = stagingDirectory;
  }

  /** Creates or replaces {@code target}. The intent is a hard link to {@code stagedFile}. */
  void replaceFile(Path target, Path stagedFile) throws IOException {
    Path intent = Files.createLink(createIntentPath(target, ""), stagedFile);
    try {
      revokeIntents(target, CONDITIONAL_TAG, intent);
      Files.move(intent, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(intent);
    }
  }

  /** Replaces {@code target} and returns true if {@code condition} holds. */
  boolean replaceFileIf(Path target, Path stagedFile, IoOperation<Boolean> condition)
      throws IOException {
    Path intent = Files.createLink(createIntentPath(target, CONDITIONAL_TAG), stagedFile);
    try {
      revokeIntents(target, "", intent);
      if (!condition.runOperation()) {
        return false;
      }
      Files.move(intent, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } finally {
      Files.deleteIfExists(intent);
    }
  }

  /**
   * Deletes the regular file {@code target}. The intent is a directory, into which the file moves.
   */
  void deleteFile(Path target) throws IOException {
    Path intent = Files.createDirectory(createIntentPath(target, ""));
    try {
      revokeIntents(target, CONDITIONAL_TAG, intent);
      Files.move(target, intent.resolve(DELETED_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      deleteStagingEntry(intent);
    }
  }

  /** Returns whether {@code entry} is the intent of a deletion that has taken effect. */
  static boolean holdsDeletedFile(Path entry) {
    return Files.exists(entry.resolve(DELETED_FILE_NAME));
  }

  /** Deletes a staged file or an intent, if it exists. */
  static void deleteStagingEntry(Path entry) throws IOException {
    if (Files.isDirectory(entry)) {
      Files.deleteIfExists(entry.resolve(DELETED_FILE_NAME));
    }
    Files.deleteIfExists(entry);
  }

  private void revokeIntents(Path target, String tag, Path ownIntent) throws IOException {
    String prefix = getIntentPrefix(target, tag);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(stagingDirectory)) {
      for (Path entry : entries) {
        if (entry.getFileName().toString().startsWith(prefix) && !entry.equals(ownIntent)) {
          try {
            Files.deleteIfExists(entry);
          } catch (DirectoryNotEmptyException ignored) {
            // That deletion has already taken effect.
          }
        }
      }
    }
  }

  private Path createIntentPath(Path target, String tag) {
    return stagingDirectory.resolve(getIntentPrefix(target, tag) + UUID.randomUUID());
  }

  /** A hash collision between two keys only causes a retry. */
  private String getIntentPrefix(Path target, String tag) {
    return "intent-"
        + Integer.toHexString(root.relativize(target).toString().hashCode())
        + "-"
        + tag;
  }
}
