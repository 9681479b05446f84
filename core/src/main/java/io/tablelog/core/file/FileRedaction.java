package io.tablelog.core.file;

/** Removes the values of rows from the description of a file, and keeps its hash. */
public final class FileRedaction {
  /** Replaces the location of an imported file, whose directories may name partition values. */
  private static final String REDACTED_PATH_PREFIX = "redacted/";

  private FileRedaction() {}

  /** Returns {@code file} without partition values and statistics. The function is idempotent. */
  public static DataFile redactFile(DataFile file) {
    return DataFile.builder()
        .setPath(
            file.findUpload() != null
                ? file.getPhysicalPath()
                : REDACTED_PATH_PREFIX + Long.toHexString(file.computeContentHash()))
        .setByteCount(file.getByteCount())
        .setRowCount(file.getPhysicalRowCount())
        .setHasFieldIds(file.hasFieldIds())
        .setAttributes(file.getAttributes())
        .build()
        .withContentHashOf(file);
  }

  /** Returns {@code redacted} with {@code partition}, and with its original content hash. */
  public static DataFile restorePartition(DataFile redacted, Partition partition) {
    return redacted.toBuilder().setPartition(partition).build().withContentHashOf(redacted);
  }

  /** Returns the hash that all descriptions of one Parquet file share, redacted or not. */
  public static long getContentHash(DataFile file) {
    return file.computeContentHash();
  }
}
