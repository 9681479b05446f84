package io.tablelog.bench.workload;

/** What a commit declares that it read. */
public enum ReadSet {
  /** Nothing: a blind write. */
  NONE,
  /** Only the removed files: a compaction. */
  FILES,
  /** All partitions that a writer writes, or a merge's slice. */
  PARTITIONS,
  /** The same partitions, restricted to the group's key range. */
  PREDICATE;

  /** Returns whether a change to any file that matches the scan must refuse the commit. */
  public boolean includesScan() {
    return this == PARTITIONS || this == PREDICATE;
  }
}
