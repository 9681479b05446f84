package io.tablelog.core.engine;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.TableHeader;
import java.util.function.Consumer;

/** Checks the files of one version against each other and against its header. Not thread-safe. */
final class LiveFileChecker {
  private final TableHeader header;
  private final Consumer<String> problems;
  private final RangeSet<Long> rowIds = TreeRangeSet.create();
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
        .ifPresent(
            first -> addRowIds(path, Range.closedOpen(first, first + file.getPhysicalRowCount())));
  }

  void checkTotals() {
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

  private void addRowIds(String path, Range<Long> range) {
    if (range.upperEndpoint() > header.getNextRowId() || rowIds.intersects(range)) {
      problems.accept(
          "File %s has rowIds=%s, which overlap another file's or exceed nextRowId=%d"
              .formatted(path, range, header.getNextRowId()));
    }
    rowIds.add(range);
  }
}
