package io.tablelog.promisecheck.history;

import java.util.ArrayList;
import java.util.List;

/**
 * A data file and its deletion vector, by their paths relative to the table root.
 *
 * @param vectorPath the object of the vector's newest part, or empty if no row is deleted
 * @param earlierVectorPaths those of its other parts, oldest first
 */
public record FileRef(
    int partition,
    String path,
    String vectorPath,
    long deletedRowCount,
    List<String> earlierVectorPaths) {
  /** The partition of a file whose partition value has been erased from the log. */
  public static final int ERASED_PARTITION = -2;

  public FileRef(int partition, String path) {
    this(partition, path, "", 0);
  }

  public FileRef(int partition, String path, String vectorPath, long deletedRowCount) {
    this(partition, path, vectorPath, deletedRowCount, List.of());
  }

  public FileRef erasePartition() {
    return new FileRef(ERASED_PARTITION, path, vectorPath, deletedRowCount, earlierVectorPaths);
  }

  /** Accepts {@link Request#ALL_PARTITIONS}. */
  public boolean isInPartition(int selectedPartition) {
    return selectedPartition == Request.ALL_PARTITIONS || selectedPartition == partition;
  }

  /** Returns the paths of the objects that a reader needs. */
  public List<String> listPaths() {
    List<String> paths = new ArrayList<>(List.of(path));
    paths.addAll(earlierVectorPaths);
    if (!vectorPath.isEmpty()) {
      paths.add(vectorPath);
    }
    return paths;
  }
}
