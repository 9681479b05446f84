package io.tablelog.planner.source;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One of {@code partCount} equal shares of the pages that hold {@code range} in a list of runs. */
record RangePart(SortKeyRange range, int index, int partCount) implements Serializable {
  /** Splits {@code range}, even a single key, into parts of about {@code partByteCount}. */
  static List<RangePart> splitRange(List<SortedRun> runs, SortKeyRange range, long partByteCount) {
    long byteCount = SortedRun.countBytes(runs, range);
    // A page is not divided, and may mostly hold other keys.
    long divisor = partByteCount + (long) SortedRun.PAGE_BYTE_COUNT * runs.size();
    int partCount = Math.toIntExact(Math.max(1, (byteCount + divisor / 2) / divisor));
    return IntStream.range(0, partCount)
        .mapToObj(index -> new RangePart(range, index, partCount))
        .toList();
  }

  /** Returns this part's pages in each of {@code runs}. They may have records outside the range. */
  List<SortedRun.PageRange> findPages(List<SortedRun> runs) {
    long partByteCount = SortedRun.countBytes(runs, range) / partCount + 1;
    long startOffset = index * partByteCount;
    List<SortedRun.PageRange> selected = new ArrayList<>();
    for (SortedRun run : runs) {
      SortedRun.PageRange pages = run.findPages(range);
      selected.add(pages.selectPages(startOffset, startOffset + partByteCount));
      startOffset -= pages.getByteCount();
    }
    return selected;
  }
}
