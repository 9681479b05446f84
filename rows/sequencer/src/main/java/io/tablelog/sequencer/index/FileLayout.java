package io.tablelog.sequencer.index;

import com.google.common.primitives.Longs;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.PageBounds;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Divides a file into the ranges of rows that the index loads separately. A file that is sorted by
 * a key column has small, disjoint ranges, of which a key needs one. Every key must probe all
 * ranges of another file, so those are large.
 *
 * @param keyColumn the index of the key column to which the bounds of {@code ranges} refer
 */
record FileLayout(int keyColumn, List<PageBounds> ranges) {
  static final int MAX_RANGE_ROW_COUNT = 1 << 18;
  private static final int MIN_RANGE_ROW_COUNT = 1 << 14;

  /** Limits the uncompressed size of a range's rows, of which the key may be nearly all. */
  private static final long MAX_RANGE_BYTE_COUNT = 64 << 20;

  /** Chooses the key column that gives the most ranges. Blocks. */
  static FileLayout readLayout(
      TableDefinition definition, OpenedFile opened, List<Field> keyFields) {
    int rowCount = Math.toIntExact(opened.file().getPhysicalRowCount());
    long byteCount =
        opened.footer().getMetadata().getRow_groups().stream()
            .mapToLong(group -> group.getTotal_byte_size())
            .sum();
    int maxRowCount =
        (int)
            Longs.constrainToRange(
                MAX_RANGE_BYTE_COUNT * rowCount / Math.max(1, byteCount), 1, MAX_RANGE_ROW_COUNT);
    FileLayout best =
        new FileLayout(0, joinPages(List.of(new PageBounds(0, rowCount, null, null)), maxRowCount));
    if (rowCount < 2 * MIN_RANGE_ROW_COUNT) {
      return best;
    }
    var pages =
        keyFields.stream().map(field -> PageBounds.readBounds(definition, opened, field)).toList();
    for (int column = 0; column < keyFields.size(); column++) {
      List<PageBounds> ranges = joinPages(Transfers.awaitResult(pages.get(column)), maxRowCount);
      if (ranges.size() > best.ranges.size()) {
        best = new FileLayout(column, ranges);
      }
    }
    return best;
  }

  private static List<PageBounds> joinPages(List<PageBounds> pages, int maxRowCount) {
    Deque<PageBounds> ranges = new ArrayDeque<>();
    for (PageBounds page : pages) {
      for (long start = page.start(); start < page.end(); start += maxRowCount) {
        PageBounds next =
            new PageBounds(
                (int) start,
                (int) Math.min(page.end(), start + maxRowCount),
                page.lower(),
                page.upper());
        PageBounds last = ranges.peekLast();
        boolean startsRange =
            last == null
                || last.getRowCount() + next.getRowCount() > maxRowCount
                || (last.getRowCount() >= MIN_RANGE_ROW_COUNT && isAscending(last, next));
        ranges.add(startsRange ? next : ranges.removeLast().joinBounds(next));
      }
    }
    return List.copyOf(ranges);
  }

  private static boolean isAscending(PageBounds first, PageBounds second) {
    Value boundary = second.lower();
    return boundary != null
        && first.lower() != null
        && first.upper() != null
        && first.lower().compareTo(boundary) < 0
        && first.upper().compareTo(boundary) <= 0;
  }
}
