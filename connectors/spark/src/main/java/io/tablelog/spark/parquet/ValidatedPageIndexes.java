package io.tablelog.spark.parquet;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.internal.column.columnindex.ColumnIndex;
import org.apache.parquet.internal.column.columnindex.OffsetIndex;
import org.apache.parquet.internal.filter2.columnindex.ColumnIndexStore;
import org.jspecify.annotations.Nullable;

/**
 * The page indexes of a row group's top-level scalars, without those that contradict their own null
 * counts. Some writers mark a page without statistics as a page of nulls, which a filter skips.
 */
record ValidatedPageIndexes(ColumnIndexStore stored, long rowCount) implements ColumnIndexStore {
  @Override
  public @Nullable ColumnIndex getColumnIndex(ColumnPath column) {
    ColumnIndex index = stored.getColumnIndex(column);
    return index != null && isConsistent(index, getOffsetIndex(column)) ? index : null;
  }

  @Override
  public OffsetIndex getOffsetIndex(ColumnPath column) {
    return stored.getOffsetIndex(column);
  }

  private boolean isConsistent(ColumnIndex index, OffsetIndex pages) {
    List<Long> nullCounts = index.getNullCounts();
    return nullCounts != null
        && nullCounts.size() == pages.getPageCount()
        && IntStream.range(0, pages.getPageCount())
            .allMatch(
                page -> {
                  long pageRowCount =
                      pages.getLastRowIndex(page, rowCount) - pages.getFirstRowIndex(page) + 1;
                  long nullCount = nullCounts.get(page);
                  return nullCount >= 0
                      && index.getNullPages().get(page) == (nullCount == pageRowCount);
                });
  }
}
