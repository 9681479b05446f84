package io.tablelog.core.file;

import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeaderOrBuilder;

/** Who may delete a file that a table lists. */
public enum FileOwnership {
  /** The file was written under one of the table's leases, and its path is a key of the table. */
  LEASED,
  /** The file lies under the root of a source that the table has adopted. */
  ADOPTED,
  /** The table never changes or deletes the file. */
  EXTERNAL;

  /**
   * Returns the ownership of {@code path} when the entry {@code version} removes it. Up to its
   * adoption, a source can add a removed path again, so the table does not own such a file.
   *
   * @param header any header from {@code version} on
   */
  public static FileOwnership classifyPath(String path, long version, TableHeaderOrBuilder header) {
    if (Upload.parseKey(path).isPresent()) {
      return LEASED;
    }
    // No later incarnation can add a path under an adopted root.
    for (MigrationSource source : header.getSourcesList()) {
      if (ownsRoot(source)
          && version > source.getVersion()
          && path.startsWith(source.getRoot() + "/")) {
        return ADOPTED;
      }
    }
    return EXTERNAL;
  }

  /** Returns whether the table owns its files under the root of {@code source}. */
  public static boolean ownsRoot(MigrationSource source) {
    return source.getPhase() == MigrationSource.Phase.ADOPTED && source.getOwnsFiles();
  }
}
