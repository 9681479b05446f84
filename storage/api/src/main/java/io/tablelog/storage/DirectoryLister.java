package io.tablelog.storage;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;

/** Presents a directory tree as a sorted, flat key space. */
final class DirectoryLister {
  private final Path root;
  private final RootIdentity identity;

  DirectoryLister(Path root, RootIdentity identity) {
    this.identity = identity;
    this.root = root;
  }

  /** Returns the attributes of {@code path}, or empty if it does not exist. */
  Optional<BasicFileAttributes> findAttributes(Path path) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.isRegularFile()) {
        identity.recordFile(path, attributes.lastModifiedTime());
      }
      return Optional.of(attributes);
    } catch (NoSuchFileException e) {
      // Newer JDKs report ENOTDIR with this type too.
      if (Files.isRegularFile(root)) {
        throw new NotDirectoryException(root.toString());
      }
      identity.checkUnchanged();
      return Optional.empty();
    } catch (FileSystemException e) {
      // ENOTDIR has no exception type: it occurs when a prefix of the key is itself an object.
      for (Path parent = path.getParent();
          parent != null && !parent.equals(root);
          parent = parent.getParent()) {
        if (parent.startsWith(root) && Files.isRegularFile(parent)) {
          return Optional.empty();
        }
      }
      throw e;
    }
  }

  /** Unlike {@link Files#isRegularFile}, does not take an I/O error for absence. */
  boolean isRegularFile(Path path) throws IOException {
    return findAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  /** Returns the first {@code limit} objects with {@code prefix} after {@code startAfter}. */
  List<ObjectInfo> listObjects(String prefix, String startAfter, int limit) throws IOException {
    // A directory sorts before its descendants, so expanding it when it is polled keeps key order.
    PriorityQueue<String> candidates = new PriorityQueue<>(ObjectKeys.ORDER);
    listChildKeys(prefix.substring(0, prefix.lastIndexOf('/') + 1), startAfter).stream()
        .filter(key -> key.startsWith(prefix))
        .forEach(candidates::add);
    List<ObjectInfo> objects = new ArrayList<>();
    while (!candidates.isEmpty() && objects.size() < limit) {
      String key = candidates.remove();
      BasicFileAttributes attributes = findAttributes(root.resolve(key)).orElse(null);
      if (attributes == null) {
        continue;
      }
      if (attributes.isDirectory()) {
        candidates.addAll(listChildKeys(key + "/", startAfter));
      } else if (attributes.isRegularFile() && ObjectKeys.ORDER.compare(key, startAfter) > 0) {
        objects.add(describeFile(key, root.resolve(key), attributes));
      }
    }
    return objects;
  }

  /** Returns the sorted names of the children of {@code directory} that contain an object. */
  List<String> listDirectories(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (String key : listChildKeys(directory, "")) {
      if (!listObjects(key + "/", "", 1).isEmpty()) {
        names.add(key.substring(directory.length()));
      }
    }
    names.sort(ObjectKeys.ORDER);
    return names;
  }

  static ObjectInfo describeFile(String key, Path file, BasicFileAttributes attributes) {
    return new ObjectInfo(
        key, attributes.size(), CreationTimes.resolveTime(file, attributes.lastModifiedTime()));
  }

  /** Returns the children that may be, or contain, a key after {@code startAfter}. */
  List<String> listChildKeys(String directory, String startAfter) throws IOException {
    List<String> keys = new ArrayList<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(root.resolve(directory))) {
      for (Path child : children) {
        String key = directory + child.getFileName();
        // '0' follows '/', so this bound exceeds the key and all of its descendants.
        if (ObjectKeys.ORDER.compare(key + '0', startAfter) > 0) {
          keys.add(key);
        }
      }
    } catch (NoSuchFileException | NotDirectoryException e) {
      if (Files.isRegularFile(root)) {
        throw e;
      }
    }
    if (keys.isEmpty()) {
      identity.checkUnchanged();
    }
    keys.remove(DurableFileWriter.STAGING_DIRECTORY);
    return keys;
  }
}
