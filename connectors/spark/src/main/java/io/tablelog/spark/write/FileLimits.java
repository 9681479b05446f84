package io.tablelog.spark.write;

import java.io.Serializable;

/**
 * When a writer starts a new file.
 *
 * @param maxRowCount zero or less for no limit
 */
public record FileLimits(long targetByteCount, long maxRowCount) implements Serializable {
  public static final FileLimits DEFAULT = new FileLimits(256L << 20, 0);
}
