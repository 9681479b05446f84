package io.tablelog.jobs.feed;

import io.tablelog.core.file.DataFile;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of {@code file} that are not live in {@code excluded}.
 *
 * @param excluded the same Parquet file with another deletion vector, or null to exclude no row
 * @param maxRowCount an upper bound on the number of rows, which the log alone gives
 */
public record FileRows(DataFile file, @Nullable DataFile excluded, long maxRowCount)
    implements Serializable {

  /** Returns all live rows of {@code file}. */
  public static FileRows of(DataFile file) {
    return new FileRows(file, null, file.getLiveRowCount());
  }

  /** Returns the sum of {@link #maxRowCount} over {@code files}. */
  public static long sumRowCounts(List<FileRows> files) {
    return files.stream().mapToLong(FileRows::maxRowCount).sum();
  }
}
