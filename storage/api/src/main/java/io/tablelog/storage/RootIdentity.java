package io.tablelog.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/**
 * Tells the directory in which a store has found objects from another one at the same path, such as
 * an empty mount point. Thread-safe.
 */
final class RootIdentity {
  private final Path root;
  private volatile @Nullable Observation observation;

  /** The device number is omitted, because it may change with each mount. */
  private record Observation(Object rootInode, Path lastFile, FileTime modificationTime) {}

  RootIdentity(Path root) {
    this.root = root;
  }

  void recordFile(Path file, FileTime modificationTime) throws IOException {
    checkUnchanged();
    Observation last = observation;
    observation =
        new Observation(last == null ? readInode() : last.rootInode(), file, modificationTime);
  }

  void checkUnchanged() throws IOException {
    Observation last = observation;
    if (last == null || (isPresent(root) && last.rootInode().equals(readInode()))) {
      return;
    }
    // Some file systems do not keep inode numbers. Another table may have a file of the same name.
    if (!isPresent(last.lastFile())
        || !Files.getLastModifiedTime(last.lastFile()).equals(last.modificationTime())) {
      throw new FileSystemException(
          root.toString(),
          null,
          "The directory is absent or was replaced; check that its volume is mounted");
    }
    observation = new Observation(readInode(), last.lastFile(), last.modificationTime());
  }

  /** Unlike {@link Files#exists}, does not take an I/O error for absence. */
  private static boolean isPresent(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private Object readInode() throws IOException {
    return Files.getAttribute(root, "unix:ino");
  }
}
