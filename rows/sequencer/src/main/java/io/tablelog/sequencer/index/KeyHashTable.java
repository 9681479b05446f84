package io.tablelog.sequencer.index;

import com.google.common.math.IntMath;
import io.tablelog.parquet.batch.RowBatch;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One chained hash table over the pages of all cached files, so that a search takes one probe for
 * each key, whatever the number of files. A search unlinks the obsolete rows that it passes, which
 * keeps the chain of a frequently updated key short.
 */
final class KeyHashTable {
  private static final int ROW_BIT_COUNT =
      IntMath.log2(RowBatch.TARGET_ROW_COUNT, RoundingMode.CEILING);
  private static final int ROW_MASK = (1 << ROW_BIT_COUNT) - 1;
  private static final int MAX_PAGE_COUNT = 1 << (30 - ROW_BIT_COUNT);
  private static final int NO_ROW = -1;

  private final int keyColumnCount;

  /** A row's address consists of its page's index here and its index in the page. */
  private final List<FileKeys.Page> pages = new ArrayList<>();

  /** By page and row, the address of the next row in the bucket. */
  private final List<int[]> links = new ArrayList<>();

  private int[] buckets = {NO_ROW};
  private int rowCount;
  private int evictedRowCount;

  KeyHashTable(int keyColumnCount) {
    this.keyColumnCount = keyColumnCount;
  }

  /** Returns false, and adds nothing, if the pages would exceed the range of addresses. */
  boolean addPages(List<FileKeys.Page> added) {
    if (pages.size() + added.size() > MAX_PAGE_COUNT) {
      return false;
    }
    int firstIndex = pages.size();
    pages.addAll(added);
    rowCount += countRows(added);
    if (rowCount > buckets.length) {
      rebuildTable();
    } else {
      linkPages(firstIndex);
    }
    return true;
  }

  /**
   * Accounts for pages whose files have been marked as evicted, and frees them once they are many.
   */
  void removePages(List<FileKeys.Page> evicted) {
    evictedRowCount += countRows(evicted);
    if (evictedRowCount > rowCount / 4) {
      rebuildTable();
    }
  }

  void findRows(KeySet keys, List<StoredRow> matches) {
    for (int number = 0; number < keys.getKeyCount(); number++) {
      int[] previousLinks = buckets;
      int previousIndex = computeBucket(keys.getKeys(), number);
      for (int address; (address = previousLinks[previousIndex]) != NO_ROW; ) {
        FileKeys.Page page = pages.get(address >>> ROW_BIT_COUNT);
        int[] pageLinks = links.get(address >>> ROW_BIT_COUNT);
        int rowIndex = address & ROW_MASK;
        if (page.isObsolete(rowIndex)) {
          previousLinks[previousIndex] = pageLinks[rowIndex];
          continue;
        }
        if (keys.matchesRow(number, page.rows, rowIndex)) {
          matches.add(page.describeRow(rowIndex, keys, number));
        }
        previousLinks = pageLinks;
        previousIndex = rowIndex;
      }
    }
  }

  private void rebuildTable() {
    pages.removeIf(FileKeys.Page::isEvicted);
    links.clear();
    rowCount = countRows(pages);
    evictedRowCount = 0;
    buckets = new int[IntMath.ceilingPowerOfTwo(Math.min(1 << 30, 1 + rowCount + rowCount / 2))];
    Arrays.fill(buckets, NO_ROW);
    linkPages(0);
  }

  private void linkPages(int firstIndex) {
    for (int pageIndex = firstIndex; pageIndex < pages.size(); pageIndex++) {
      RowBatch rows = pages.get(pageIndex).rows;
      int[] pageLinks = new int[rows.getRowCount()];
      // A separate loop for the random accesses lets their cache misses overlap.
      Arrays.setAll(pageLinks, rowIndex -> computeBucket(rows, rowIndex));
      for (int rowIndex = 0; rowIndex < pageLinks.length; rowIndex++) {
        int bucket = pageLinks[rowIndex];
        pageLinks[rowIndex] = buckets[bucket];
        buckets[bucket] = (pageIndex << ROW_BIT_COUNT) | rowIndex;
      }
      links.add(pageLinks);
    }
  }

  private int computeBucket(RowBatch rows, int rowIndex) {
    return KeySet.hashKey(rows, rowIndex, keyColumnCount) & (buckets.length - 1);
  }

  private static int countRows(List<FileKeys.Page> pages) {
    return pages.stream().mapToInt(page -> page.rows.getRowCount()).sum();
  }
}
