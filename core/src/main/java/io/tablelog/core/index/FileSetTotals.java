package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.FileSet;
import java.util.List;

/** Computes the counts and digests of file sets. A sum above 63 bits is an illegal argument. */
final class FileSetTotals {
  private FileSetTotals() {}

  /** Returns a set that has only the totals of {@code lists}. */
  static FileSet sumFiles(List<FileList> lists) {
    long fileCount = 0;
    long physicalRowCount = 0;
    long deletedRowCount = 0;
    long byteCount = 0;
    long digest = 0;
    long lineageDigest = 0;
    for (FileList list : lists) {
      fileCount += list.size();
      for (int index = 0; index < list.size(); index++) {
        DataFile file = list.get(index);
        physicalRowCount += file.getPhysicalRowCount();
        deletedRowCount += file.getDeletedRowCount();
        byteCount += file.getByteCount();
        digest += file.computeHash();
        lineageDigest += file.computeLineageHash();
        checkSums(physicalRowCount, byteCount);
      }
    }
    return FileSet.newBuilder()
        .setFileCount(fileCount)
        .setRowCount(physicalRowCount - deletedRowCount)
        .setDeletedRowCount(deletedRowCount)
        .setByteCount(byteCount)
        .setDigest(digest)
        .setLineageDigest(lineageDigest)
        .build();
  }

  /** Adds the files of {@code lists} to {@code totals}, or subtracts them if {@code sign} is -1. */
  static void addFiles(FileSet.Builder totals, List<FileList> lists, int sign) {
    addTotals(totals, sumFiles(lists), sign);
  }

  /** Like {@link #addFiles}, for the files of {@code set}. */
  static void addTotals(FileSet.Builder totals, FileSet set, int sign) {
    totals
        .setFileCount(totals.getFileCount() + sign * set.getFileCount())
        .setRowCount(totals.getRowCount() + sign * set.getRowCount())
        .setDeletedRowCount(totals.getDeletedRowCount() + sign * set.getDeletedRowCount())
        .setByteCount(totals.getByteCount() + sign * set.getByteCount())
        .setDigest(totals.getDigest() + sign * set.getDigest())
        .setLineageDigest(totals.getLineageDigest() + sign * set.getLineageDigest());
    checkSums(totals.getRowCount() + totals.getDeletedRowCount(), totals.getByteCount());
  }

  /** Throws {@link IllegalArgumentException} unless {@code set} declares {@code totals}. */
  static void checkTotals(FileSet set, FileSet.Builder totals) {
    checkArgument(
        totals.getFileCount() == set.getFileCount()
            && totals.getRowCount() == set.getRowCount()
            && totals.getByteCount() == set.getByteCount()
            && totals.getDeletedRowCount() == set.getDeletedRowCount()
            && totals.getDigest() == set.getDigest()
            && totals.getLineageDigest() == set.getLineageDigest(),
        "The counts or the digest of a file set with fileCount=%s differ from its %s files",
        set.getFileCount(),
        totals.getFileCount());
  }

  private static void checkSums(long physicalRowCount, long byteCount) {
    checkArgument(
        physicalRowCount >= 0 && byteCount >= 0, "The totals of a file set exceed 63 bits");
  }
}
