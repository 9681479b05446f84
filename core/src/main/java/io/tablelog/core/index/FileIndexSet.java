package io.tablelog.core.index;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects file indexes. A few stay in an array, so their cost does not follow the part's size. */
final class FileIndexSet {
  private static final int MAX_SPARSE_COUNT = 128;
  private static final int[] EMPTY = new int[0];

  private int[] sparse = EMPTY;
  private int sparseCount;
  private @Nullable BitSet dense;

  void addIndex(int index) {
    if (dense != null) {
      dense.set(index);
    } else if (sparseCount < MAX_SPARSE_COUNT) {
      if (sparseCount == sparse.length) {
        sparse = Arrays.copyOf(sparse, Math.max(8, 4 * sparseCount));
      }
      sparse[sparseCount++] = index;
    } else {
      dense = new BitSet();
      dense.set(index);
      Arrays.stream(sparse).forEach(dense::set);
    }
  }

  /** Returns the distinct indexes in ascending order. */
  int[] toSortedArray() {
    if (dense != null) {
      return dense.stream().toArray();
    }
    Arrays.sort(sparse, 0, sparseCount);
    int distinctCount = 0;
    for (int position = 0; position < sparseCount; position++) {
      if (distinctCount == 0 || sparse[position] != sparse[distinctCount - 1]) {
        sparse[distinctCount++] = sparse[position];
      }
    }
    sparseCount = distinctCount;
    return distinctCount == 0 ? EMPTY : Arrays.copyOf(sparse, distinctCount);
  }
}
