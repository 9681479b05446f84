package io.tablelog.promisecheck.history;

import java.util.List;

/**
 * A data file and its deletion vector, by their paths relative to the table root.
 *
 * @param vectorPath empty if no row is deleted
 */
public record FileRef(int partition, String path, String vectorPath, long deletedRowCount) {
  /** The partition of a file whose partition value has been erased from the log. */
  public static final int ERASED_PARTITION = -2;

  public FileRef(int partition, String path) {
    this(partition, path, "", 0);
  }

  public FileRef erasePartition() {
    return new FileRef(ERASED_PARTITION, path, vectorPath, deletedRowCount);
  }

  /** Accepts {@link Request#ALL_PARTITIONS}. */
  public boolean isInPartition(int selectedPartition) {
    return selectedPartition == Request.ALL_PARTITIONS || selectedPartition == partition;
  }

  /** Returns the paths of the objects that a reader needs. */
  public List<String> listPaths() {
    return vectorPath.isEmpty() ? List.of(path) : List.of(path, vectorPath);
  }
}
