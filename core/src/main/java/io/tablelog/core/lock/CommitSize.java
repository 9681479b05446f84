package io.tablelog.core.lock;

import io.tablelog.core.file.DataFile;

/** Classifies a commit by the work that it causes for a job that must catch up with it. */
public final class CommitSize {
  private static final int MAX_SMALL_FILE_COUNT = 256;
  private static final long MAX_SMALL_ROW_COUNT = 4096;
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
    long newRowCount = 0;
    for (DataFile file : addedFiles) {
      if (isCompaction) {
        newByteCount += file.getByteCount();
      } else if (file.findDeletionVector().isEmpty()) {
        // A file with a vector is a live one that is described again.
        newByteCount += file.getByteCount();
        newRowCount += file.getPhysicalRowCount();
      }
      if (newByteCount > MAX_SMALL_BYTE_COUNT || newRowCount > MAX_SMALL_ROW_COUNT) {
        return true;
      }
    }
    return false;
  }
}
