package io.tablelog.jobs.compaction;

/** Which files a compaction rewrites, among those that its filter selects. */
public enum CompactionScope {
  /**
   * What maintenance rewrites: full tiers of small files, files with many deleted rows, and files
   * whose purge is due. Frequent passes rewrite no more than rare ones.
   */
  DUE,
  /** Like {@link #DUE}, but also combines small files whose tier is not full. */
  SMALL_FILES,
  /** The files whose purge is due for the erasure deadline, and no other. */
  DUE_PURGES,
  /** Every file that has a deleted row or stores a dropped column, and no other. */
  DELETED_ROWS,
  /** Every file. */
  ALL
}
