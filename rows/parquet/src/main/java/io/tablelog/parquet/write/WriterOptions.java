package io.tablelog.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * The settings of a {@link TableWriter}.
 *
 * @param temporaryDirectory holds files that are too large for memory until they are uploaded
 * @param targetByteCount the size at which a file is finished
 * @param maxRowCount the limit on the rows of a file
 * @param maxOpenFileCount the limit on open files, which may be 1 for rows sorted by partition
 * @param memoryByteCount the approximate limit on the buffers of all open files
 * @param hasLineage whether rows end with the two columns of {@link
 *     io.tablelog.parquet.format.RowLineage}
 */
public record WriterOptions(
    Path temporaryDirectory,
    long targetByteCount,
    int maxRowCount,
    int maxOpenFileCount,
    long memoryByteCount,
    boolean hasLineage) {
  public static final WriterOptions DEFAULT =
      new WriterOptions(
          Path.of(System.getProperty("java.io.tmpdir")),
          128L << 20,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 8),
          false);

  public WriterOptions {
    checkArgument(
        targetByteCount > 0 && maxRowCount > 0 && maxOpenFileCount > 0 && memoryByteCount > 0,
        "targetByteCount=%s, maxRowCount=%s, maxOpenFileCount=%s and memoryByteCount=%s must be positive",
        targetByteCount,
        maxRowCount,
        maxOpenFileCount,
        memoryByteCount);
  }

  public WriterOptions withTemporaryDirectory(Path value) {
    return new WriterOptions(
        value, targetByteCount, maxRowCount, maxOpenFileCount, memoryByteCount, hasLineage);
  }

  public WriterOptions withTargetByteCount(long value) {
    return new WriterOptions(
        temporaryDirectory, value, maxRowCount, maxOpenFileCount, memoryByteCount, hasLineage);
  }

  public WriterOptions withMaxRowCount(int value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, value, maxOpenFileCount, memoryByteCount, hasLineage);
  }

  public WriterOptions withMaxOpenFileCount(int value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, maxRowCount, value, memoryByteCount, hasLineage);
  }

  public WriterOptions withMemoryByteCount(long value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, maxRowCount, maxOpenFileCount, value, hasLineage);
  }

  public WriterOptions withLineage(boolean value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, maxRowCount, maxOpenFileCount, memoryByteCount, value);
  }
}
