package io.tablelog.core.file;

import java.util.List;

/**
 * Statistics that are stored apart from a sequence of files.
 *
 * @param columns by ascending field id
 * @param isComplete whether the files were added with no other statistics
 */
public record StatisticsColumns(List<StatisticsColumn> columns, boolean isComplete) {
  public static final StatisticsColumns NONE = new StatisticsColumns(List.of(), false);

  /**
   * Returns {@code files}, which omit all statistics, with those of these columns.
   *
   * @param firstIndex the index of the first of {@code files} in the sequence
   */
  public FileList describeFiles(FileList files, int firstIndex) {
    if (columns.isEmpty()) {
      return files;
    }
    FileList.Builder described = new FileList.Builder(2 * files.getEncodedByteCount());
    ByteWriter description = new ByteWriter(128);
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      description.length = 0;
      description.writeBytes(
          file.bytes, file.offset, isComplete ? file.getIdentityEnd() : file.end);
      for (StatisticsColumn column : columns) {
        column.writeStatistics(firstIndex + index, description);
      }
      described.addFile(new DataFile(description.bytes, 0, description.length));
    }
    return described.build();
  }
}
