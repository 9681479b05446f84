package io.tablelog.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * The settings of a {@link TableWriter}.
 *
 * @param temporaryDirectory holds files that are too large for memory until they are uploaded
 * @param targetByteCount the size at which a file is finished
 * @param maxRowCount the limit on the rows of a file
 * @param memoryByteCount the approximate limit on the buffers of all open files
 * @param hasLineage whether rows end with the two columns of {@link
 *     io.tablelog.parquet.format.RowLineage}
 */
public record WriterOptions(
    Path temporaryDirectory,
    long targetByteCount,
    int maxRowCount,
    long memoryByteCount,
    boolean hasLineage) {
  public static final WriterOptions DEFAULT =
      new WriterOptions(
          Path.of(System.getProperty("java.io.tmpdir")),
          128L << 20,
          Integer.MAX_VALUE,
          Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 8),
          false);

  public WriterOptions {
    checkArgument(
        targetByteCount > 0 && maxRowCount > 0 && memoryByteCount > 0,
        "targetByteCount=%s, maxRowCount=%s and memoryByteCount=%s must be positive",
        targetByteCount,
        maxRowCount,
        memoryByteCount);
  }

  public WriterOptions withTemporaryDirectory(Path value) {
    return new WriterOptions(value, targetByteCount, maxRowCount, memoryByteCount, hasLineage);
  }

  public WriterOptions withTargetByteCount(long value) {
    return new WriterOptions(temporaryDirectory, value, maxRowCount, memoryByteCount, hasLineage);
  }

  public WriterOptions withMaxRowCount(int value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, value, memoryByteCount, hasLineage);
  }

  public WriterOptions withMemoryByteCount(long value) {
    return new WriterOptions(temporaryDirectory, targetByteCount, maxRowCount, value, hasLineage);
  }

  public WriterOptions withLineage(boolean value) {
    return new WriterOptions(
        temporaryDirectory, targetByteCount, maxRowCount, memoryByteCount, value);
  }
}
