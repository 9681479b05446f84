package io.tablelog.core.lock;

import io.tablelog.core.file.DataFile;

/** Classifies a commit by the work that it causes for a job that must catch up with it. */
public final class CommitSize {
  private static final int MAX_SMALL_FILE_COUNT = 64;
  private static final long MAX_SMALL_BYTE_COUNT = 32 << 20;

  private CommitSize() {}

  /**
   * Returns whether the first phase of a lock delays a commit that is no group. It never delays an
   * append.
   *
   * @param changedFileCount the number of live files that the commit removes or deletes rows from
   */
  public static boolean isLarge(
      boolean isCompaction, long changedFileCount, Iterable<DataFile> addedFiles) {
    if (changedFileCount == 0) {
      return false;
    }
    if (!isCompaction && changedFileCount > MAX_SMALL_FILE_COUNT) {
      return true;
    }
    long newByteCount = 0;
    for (DataFile file : addedFiles) {
      // Outside a compaction, a file with a vector is a live file that is described again.
      newByteCount += isCompaction || file.findDeletionVector().isEmpty() ? file.getByteCount() : 0;
      if (newByteCount > MAX_SMALL_BYTE_COUNT) {
        return true;
      }
    }
    return false;
  }
}
