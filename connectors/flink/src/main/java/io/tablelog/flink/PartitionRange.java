package io.tablelog.flink;

import com.google.common.base.Ascii;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;

/**
 * Bounds the partition directories that a job reads, and all directories below them. Jobs with
 * disjoint ranges read no common file.
 */
record PartitionRange(String lowerBound, String upperBound) implements Serializable {
  /** Sorts after each character of a URI. */
  private static final String MAX_CHARACTER = Character.toString(Ascii.DEL);

  /** Lets a source id hold both bounds and a writer id. */
  private static final int MAX_PREFIX_LENGTH = 300;

  static final PartitionRange ALL = new PartitionRange("", MAX_CHARACTER);

  /** {@code directories} are URI paths such as "/day=1", or empty for an unpartitioned source. */
  static PartitionRange of(List<String> directories) {
    List<String> prefixes =
        directories.stream()
            .map(directory -> Ascii.truncate(directory + "/", MAX_PREFIX_LENGTH, ""))
            .toList();
    return new PartitionRange(
        Collections.min(prefixes),
        Collections.max(prefixes.stream().map(prefix -> prefix + MAX_CHARACTER).toList()));
  }

  boolean overlapsRange(PartitionRange other) {
    return lowerBound.compareTo(other.upperBound) <= 0
        && other.lowerBound.compareTo(upperBound) <= 0;
  }
}
