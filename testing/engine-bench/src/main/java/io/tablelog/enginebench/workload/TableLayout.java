package io.tablelog.enginebench.workload;

import java.io.Serializable;

/**
 * The files that the table has before the jobs start.
 *
 * @param filesPerDay the files that hold the loaded rows of one day
 * @param coldFileCount further files, in negative days, which no job may read or change
 */
public record TableLayout(int filesPerDay, int coldFileCount) implements Serializable {
  public static final TableLayout DEFAULT = new TableLayout(1, 0);
  public static final int COLD_FILES_PER_DAY = 125;
  public static final int ROWS_PER_COLD_FILE = 1_000_000;
  private static final int MAX_FILES_PER_DAY = 1000;

  public TableLayout {
    if (filesPerDay < 1 || filesPerDay > MAX_FILES_PER_DAY || coldFileCount < 0) {
      throw new IllegalArgumentException(
          "filesPerDay=%d must be in [1, %d], and coldFileCount=%d must not be negative"
              .formatted(filesPerDay, MAX_FILES_PER_DAY, coldFileCount));
    }
  }

  public long getColdRowCount() {
    return (long) coldFileCount * ROWS_PER_COLD_FILE;
  }
}
