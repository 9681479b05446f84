package io.tablelog.promisecheck.history;

import java.util.List;

/**
 * A data file and its deletion vector, by their paths relative to the table root.
 *
 * @param vectorPath empty if no row is deleted
 */
public record FileRef(int partition, String path, String vectorPath, long deletedRowCount) {
  public FileRef(int partition, String path) {
    this(partition, path, "", 0);
  }

  /** Returns the paths of the objects that a reader needs. */
  public List<String> listPaths() {
    return vectorPath.isEmpty() ? List.of(path) : List.of(path, vectorPath);
  }
}
