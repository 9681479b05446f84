package io.tablelog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Makes the modification time of a created file that of its publication. Its writer may pause for
 * any time between the last write and the link, and retention counts from the link.
 */
final class CreationTimes {
  /** Stands for the change time, which a link sets. It is in the future, and fits in 32 bits. */
  private static final FileTime PLACEHOLDER =
      FileTime.from(Integer.MAX_VALUE - 1, TimeUnit.SECONDS);

  private CreationTimes() {}

  /** Prepares {@code stagedFile} for its link. */
  static void setPlaceholder(Path stagedFile) throws IOException {
    Files.setLastModifiedTime(stagedFile, PLACEHOLDER);
  }

  /** Stores the time of the link, which a later link or change of permissions would overwrite. */
  static void replacePlaceholder(Path file) throws IOException {
    try {
      Files.setLastModifiedTime(file, readChangeTime(file));
    } catch (NoSuchFileException ignored) {
      // Another process has deleted the file.
    }
  }

  /**
   * Returns the modification time to report for {@code file}, whose attribute is {@code stored}.
   */
  static Instant resolveTime(Path file, FileTime stored) {
    try {
      return (stored.equals(PLACEHOLDER) ? readChangeTime(file) : stored).toInstant();
    } catch (IOException e) {
      // The file has usually been deleted meanwhile. A later time expires nothing early.
      return Instant.now();
    }
  }

  private static FileTime readChangeTime(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }
}
