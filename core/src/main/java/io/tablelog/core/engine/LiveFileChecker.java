package io.tablelog.core.engine;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.TableHeader;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Checks the files of one version against each other and against its header. Not thread-safe. */
final class LiveFileChecker {
  private final TableHeader header;
  private final Consumer<String> problems;
  private final LongStream.Builder firstRowIds = LongStream.builder();
  private final LongStream.Builder endRowIds = LongStream.builder();
  private String previousPath = "";
  private long digest;
  private long liveRowCount;
  private long deletedRowCount;

  LiveFileChecker(TableHeader header, Consumer<String> problems) {
    this.header = header;
    this.problems = problems;
  }

  /** Adds the next file in sorted order. */
  void addFile(DataFile file) {
    String path = file.getPhysicalPath();
    if (path.equals(previousPath)) {
      problems.accept("File %s is live twice".formatted(path));
    }
    previousPath = path;
    digest += file.computeHash();
    liveRowCount += file.getLiveRowCount();
    deletedRowCount += file.getDeletedRowCount();
    file.getAttributes()
        .firstRowId()
        .ifPresent(first -> addRowIds(path, first, first + file.getPhysicalRowCount()));
  }

  void checkTotals() {
    checkRowIdOverlaps();
    if (digest != header.getFileDigest()) {
      problems.accept(
          "The file index of version %d does not match the log's digest"
              .formatted(header.getVersion()));
    }
    if (liveRowCount != header.getRowCount() || deletedRowCount != header.getDeletedRowCount()) {
      problems.accept(
          "The files of version %d have %d live and %d deleted rows, expected %d and %d"
              .formatted(
                  header.getVersion(),
                  liveRowCount,
                  deletedRowCount,
                  header.getRowCount(),
                  header.getDeletedRowCount()));
    }
  }

  private void addRowIds(String path, long firstId, long endId) {
    if (endId > header.getNextRowId()) {
      problems.accept(
          "File %s has rowIds=[%d, %d), which exceed nextRowId=%d"
              .formatted(path, firstId, endId, header.getNextRowId()));
    }
    if (firstId < endId) {
      firstRowIds.add(firstId);
      endRowIds.add(endId);
    }
  }

  /** The sorted starts and the sorted ends of disjoint ranges alternate. */
  private void checkRowIdOverlaps() {
    long[] firstIds = firstRowIds.build().toArray();
    long[] endIds = endRowIds.build().toArray();
    Arrays.sort(firstIds);
    Arrays.sort(endIds);
    for (int index = 1; index < firstIds.length; index++) {
      if (firstIds[index] < endIds[index - 1]) {
        problems.accept(
            "The row ids of the file with firstRowId=%d overlap another file's"
                .formatted(firstIds[index]));
      }
    }
  }
}
