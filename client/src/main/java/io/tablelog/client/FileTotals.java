package io.tablelog.client;

import io.tablelog.core.format.FileSet;

/** The sums over a set of data files. */
public record FileTotals(long fileCount, long rowCount, long byteCount) {
  static FileTotals of(FileSet files) {
    return new FileTotals(files.getFileCount(), files.getRowCount(), files.getByteCount());
  }
}
