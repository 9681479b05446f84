package io.tablelog.client.internal.support;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A private directory for temporary files, which is created on first use. Thread-safe.
 *
 * <p>Every local file with users' rows is in such a directory. Its owner holds a file lock, which
 * the operating system releases if the process is killed. A process deletes the unlocked
 * directories in a parent when it first names that parent, and whenever it creates one there.
 */
public final class ScratchDirectory implements AutoCloseable {
  /** Earlier releases use this prefix too, so their abandoned directories are deleted. */
  private static final String PREFIX = "tablelog-engine-";

  /** The start time distinguishes the runs of a container, which all have one process id. */
  private static final String PROCESS_PREFIX =
      PREFIX
          + ProcessHandle.current().pid()
          + "-"
          + ProcessHandle.current().info().startInstant().orElse(Instant.EPOCH).toEpochMilli()
          + "-";

  private static final String LOCK_NAME = "lock";
  private static final Set<Path> KNOWN_PARENTS = ConcurrentHashMap.newKeySet();

  private final Path parent;
  private @Nullable LockedDirectory directory;
  private boolean isClosed;

  private record LockedDirectory(Path root, FileChannel lockChannel) {}

  public ScratchDirectory(Path parent) {
    this.parent = parent.toAbsolutePath();
    // A parent inside a scratch directory is new, so it has nothing to delete.
    if (!this.parent.toString().contains(PROCESS_PREFIX) && KNOWN_PARENTS.add(this.parent)) {
      deleteAbandonedDirectories(this.parent);
    }
  }

  /** Returns the absolute path of the directory, which exists until {@link #close}. */
  public synchronized Path getPath() {
    checkState(!isClosed, "The temporary directory in %s is closed", parent);
    if (directory == null) {
      deleteAbandonedDirectories(parent);
      try {
        directory = createLockedDirectory();
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot create a directory in " + parent + ": " + e, e);
      }
    }
    return getContentDirectory(directory.root());
  }

  /** Deletes the directory with its content. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (directory != null) {
      try (FileChannel unused = directory.lockChannel()) {
        deleteRoot(directory.root());
      } catch (IOException e) {
        logFailure(directory.root(), e);
      }
      directory = null;
    }
  }

  /** Deletes temporary files. A failure is logged, because it must not hide a commit's outcome. */
  public static void deleteDirectory(Path path) {
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      logFailure(path, e);
    }
  }

  private LockedDirectory createLockedDirectory() throws IOException {
    Path root = Files.createTempDirectory(Files.createDirectories(parent), PROCESS_PREFIX);
    // Another process would delete the directory if it found an unlocked file named LOCK_NAME.
    Path pendingLock = root.resolve("pending-lock");
    FileChannel channel = FileChannel.open(pendingLock, CREATE_NEW, WRITE);
    var unused = channel.lock();
    Files.move(pendingLock, root.resolve(LOCK_NAME));
    Files.createDirectory(getContentDirectory(root));
    return new LockedDirectory(root, channel);
  }

  private static void deleteAbandonedDirectories(Path parent) {
    try (DirectoryStream<Path> roots = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path root : roots) {
        // Closing any channel to a lock file of this process would release that lock.
        if (!String.valueOf(root.getFileName()).startsWith(PROCESS_PREFIX)
            && Files.isDirectory(root, NOFOLLOW_LINKS)) {
          deleteIfUnlocked(root);
        }
      }
    } catch (IOException e) {
      // The parent is absent or unreadable, which matters only once a file is needed.
    }
  }

  private static void deleteIfUnlocked(Path root) {
    try (FileChannel channel = FileChannel.open(root.resolve(LOCK_NAME), WRITE, NOFOLLOW_LINKS)) {
      if (channel.tryLock() != null && isOwnedByCurrentUser(root)) {
        deleteRoot(root);
      }
    } catch (IOException | OverlappingFileLockException e) {
      // The directory belongs to another user, or is being created or deleted.
    }
  }

  /** Compares with the owner of a new file, because a container's user may have no name. */
  private static boolean isOwnedByCurrentUser(Path root) throws IOException {
    Path probe = Files.createTempFile(root, null, null);
    try {
      return Files.getOwner(probe).equals(Files.getOwner(root));
    } finally {
      Files.delete(probe);
    }
  }

  /** Deletes the lock file last, so that another process can finish an interrupted deletion. */
  private static void deleteRoot(Path root) {
    deleteDirectory(getContentDirectory(root));
    deleteDirectory(root);
  }

  private static Path getContentDirectory(Path root) {
    return root.resolve("files");
  }

  private static void logFailure(Path path, IOException failure) {
    LoggerFactory.getLogger(ScratchDirectory.class)
        .warn("Cannot delete temporary directory {}: {}", path, failure.toString());
  }
}
