package io.tablelog.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.client.Table;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.storage.StorageException;
import java.util.Set;

/** The object in a source's root that names the only table which may adopt the files there. */
record OwnerMarker(SourceStorage storage, String root, Table table) {
  private static final String NAME = "/" + MigrationSources.OWNER_MARKER_NAME;

  static void checkAbsent(SourceStorage storage, String root) {
    storage
        .findContent(root + NAME)
        .ifPresent(
            content -> {
              throw createOwnedException(root, new String(content, UTF_8));
            });
  }

  /**
   * Throws if a directory above {@code location} has a marker.
   *
   * @param checkedDirectories those that need no check, to which this adds; thread-safe
   */
  static void checkAncestors(
      SourceStorage storage, String location, Set<String> checkedDirectories) {
    String directory = location.substring(0, location.lastIndexOf('/'));
    if (directory.isEmpty() || directory.endsWith(":/") || !checkedDirectories.add(directory)) {
      return;
    }
    try {
      checkAbsent(storage, directory);
    } catch (StorageException failure) {
      // A role need not have the right to read above its files.
      if (failure.isRetryable()) {
        throw failure;
      }
    }
    checkAncestors(storage, directory, checkedDirectories);
  }

  String getLocation() {
    return root + NAME;
  }

  /** Throws if the marker names another table. */
  void checkAvailable() {
    storage.findContent(root + NAME).ifPresent(content -> checkOwner(new String(content, UTF_8)));
  }

  /** Idempotent. Throws if the marker names another table. */
  void createMarker() {
    checkOwner(storage.createIfAbsent(root + NAME, formatOwner()));
  }

  private void checkOwner(String owner) {
    if (!owner.equals(formatOwner())) {
      throw createOwnedException(root, owner);
    }
  }

  private String formatOwner() {
    return "location=" + table.getLocation() + MigrationSources.formatOwnerSuffix(table.getId());
  }

  private static IllegalArgumentException createOwnedException(String root, String owner) {
    return new IllegalArgumentException(
        "%s%s shows that its files belong to the table with %s, whose cleanup may delete them"
            .formatted(root, NAME, owner.strip()));
  }
}
