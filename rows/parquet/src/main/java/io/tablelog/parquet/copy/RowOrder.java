package io.tablelog.parquet.copy;

import com.google.common.primitives.Ints;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** The ascending order of rows by scalar key columns, with nulls last. */
public final class RowOrder {
  private final int[] keyIndexes;

  /** Creates the order by the columns at {@code keyIndexes} of a batch. */
  public RowOrder(int[] keyIndexes) {
    this.keyIndexes = keyIndexes;
  }

  int compareRows(RowBatch left, int leftIndex, RowBatch right, int rightIndex) {
    for (int keyIndex : keyIndexes) {
      ScalarVector leftKeys = (ScalarVector) left.getColumn(keyIndex);
      ScalarVector rightKeys = (ScalarVector) right.getColumn(keyIndex);
      int order =
          leftKeys.isNull(leftIndex) || rightKeys.isNull(rightIndex)
              ? Boolean.compare(leftKeys.isNull(leftIndex), rightKeys.isNull(rightIndex))
              : leftKeys.compareValues(leftIndex, rightKeys, rightIndex);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /**
   * Returns the row indexes in stable order. It sorts primitive prefixes of the first key, and
   * compares rows, at the cost of cache misses, only where those are equal.
   */
  public int[] sortRows(RowBatch batch) {
    int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(batch.getRowCount());
    long[] entries =
        computePrefixes(
            (ScalarVector) batch.getColumn(keyIndexes[0]), Long.SIZE - 1 - indexBitCount);
    Arrays.setAll(entries, index -> (entries[index] << indexBitCount) | index);
    Arrays.sort(entries);
    int[] indexes = new int[entries.length];
    Arrays.setAll(indexes, index -> (int) (entries[index] & ((1L << indexBitCount) - 1)));
    for (int start = 0, end = 1; start < entries.length; start = end++) {
      while (end < entries.length
          && entries[end] >>> indexBitCount == entries[start] >>> indexBitCount) {
        end++;
      }
      if (end - start > 1) {
        Ints.asList(indexes)
            .subList(start, end)
            .sort((left, right) -> compareRows(batch, left, batch, right));
      }
    }
    return indexes;
  }

  /** Scales the keys' prefixes to non-negative numbers of {@code bitCount} bits. */
  private static long[] computePrefixes(ScalarVector keys, int bitCount) {
    LongSummaryStatistics range =
        IntStream.range(0, keys.getSize())
            .filter(index -> !keys.isNull(index))
            .mapToLong(keys::getSortPrefix)
            .summaryStatistics();
    int shift =
        Math.max(
            0, Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - range.getMin()) - bitCount);
    long[] prefixes = new long[keys.getSize()];
    Arrays.setAll(
        prefixes,
        index ->
            keys.isNull(index)
                ? (1L << bitCount) - 1
                : (keys.getSortPrefix(index) - range.getMin()) >>> shift);
    return prefixes;
  }
}
