package io.tablelog.data.engine;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The temporary directory of one engine. A file lock marks it as in use, so that the next engine
 * can delete what a killed process left, which may be gigabytes.
 */
final class ScratchDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchDirectory.class);
  private static final String PREFIX = "tablelog-engine-";
  private static final String OWN_PREFIX = PREFIX + ProcessHandle.current().pid() + "-";
  private static final String LOCK_NAME = "lock";

  private final Path path;
  private final FileChannel lockChannel;

  ScratchDirectory(Path parent) {
    path = Database.createDirectory(parent, OWN_PREFIX);
    try {
      // The file gets its name only once it is locked.
      Path pendingLock = path.resolve("pending-lock");
      lockChannel =
          FileChannel.open(pendingLock, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      var unused = lockChannel.lock();
      Files.move(pendingLock, path.resolve(LOCK_NAME));
      deleteAbandonedDirectories(parent);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use temporary directory " + path + ": " + e, e);
    }
  }

  Path getPath() {
    return path;
  }

  private void deleteAbandonedDirectories(Path parent) throws IOException {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path directory : directories) {
        // Closing any channel to a lock file of this process would release that lock.
        if (!String.valueOf(directory.getFileName()).startsWith(OWN_PREFIX)
            && isAbandoned(directory)) {
          Database.deleteDirectory(directory);
        }
      }
    }
  }

  private boolean isAbandoned(Path directory) {
    try {
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
          || !Files.getOwner(directory).equals(Files.getOwner(path))) {
        return false;
      }
      try (FileChannel channel =
          FileChannel.open(directory.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
        return channel.tryLock() != null;
      }
    } catch (IOException | OverlappingFileLockException e) {
      // Another engine is creating or deleting the directory.
      return false;
    }
  }

  @Override
  public void close() {
    Database.deleteDirectory(path);
    try {
      lockChannel.close();
    } catch (IOException e) {
      LOG.warn("Cannot release the lock in {}: {}", path, e.toString());
    }
  }
}
