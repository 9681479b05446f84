package io.tablelog.core.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Statistics that are stored apart from a sequence of files.
 *
 * @param columns by ascending field id
 * @param isComplete whether the files were added with no other statistics
 */
public record StatisticsColumns(List<StatisticsColumn> columns, boolean isComplete) {
  public static final StatisticsColumns NONE = new StatisticsColumns(List.of(), false);

  /** These two size the buffer for a file's statistics, which grows if they are larger. */
  private static final int COLUMN_BYTE_COUNT = 22;

  private static final int MAX_EXPECTED_COLUMN_COUNT = 32;

  /**
   * Returns {@code files}, which omit all statistics, with those of these columns.
   *
   * @param firstIndex the index of the first of {@code files} in the sequence
   */
  public FileList describeFiles(FileList files, int firstIndex) {
    if (columns.isEmpty()) {
      return files;
    }
    FileList.Builder described =
        new FileList.Builder(
            files.getEncodedByteCount()
                + COLUMN_BYTE_COUNT
                    * Math.min(columns.size(), MAX_EXPECTED_COLUMN_COUNT)
                    * files.size());
    StatisticsColumn.Reader[] readers = createReaders();
    ByteWriter description = new ByteWriter(128);
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      description.length = 0;
      description.writeBytes(
          file.bytes, file.offset, isComplete ? file.getIdentityEnd() : file.end);
      for (StatisticsColumn.Reader reader : readers) {
        reader.writeStatistics(firstIndex + index, description);
      }
      described.addEncoding(description.bytes, 0, description.length);
    }
    return described.buildUntrimmed();
  }

  /**
   * Returns the statistics of {@code fieldId} for the first {@code fileCount} files, null where
   * absent.
   */
  public List<@Nullable ColumnStatistics> listStatistics(int fieldId, int fileCount) {
    List<@Nullable ColumnStatistics> statistics = new ArrayList<>(fileCount);
    StatisticsColumn.Reader[] readers = createReaders();
    ByteWriter encoding = new ByteWriter(128);
    for (int index = 0; index < fileCount; index++) {
      encoding.length = 0;
      for (StatisticsColumn.Reader reader : readers) {
        reader.writeStatistics(index, encoding);
      }
      StatisticsCursor cursor =
          new StatisticsCursor(new ByteReader(encoding.bytes, 0, encoding.length));
      statistics.add(cursor.seekField(fieldId) ? cursor.toStatistics() : null);
    }
    return statistics;
  }

  private StatisticsColumn.Reader[] createReaders() {
    StatisticsColumn.Reader[] readers = new StatisticsColumn.Reader[columns.size()];
    Arrays.setAll(readers, index -> columns.get(index).createReader());
    return readers;
  }
}
