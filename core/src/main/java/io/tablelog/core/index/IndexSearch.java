package io.tablelog.core.index;

import java.util.function.IntPredicate;

/**
 * Finds the first index in {@code [from, to)} at which a monotonic condition holds, or {@code to}.
 */
final class IndexSearch {
  private IndexSearch() {}

  /** Uses binary search. */
  static int findFirst(int from, int to, IntPredicate condition) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Uses exponential search, whose cost follows the result's distance from {@code from}. */
  static int findNext(int from, int to, IntPredicate condition) {
    int low = from;
    for (int step = 1; step <= to - low; step *= 2) {
      int probe = low + step - 1;
      if (condition.test(probe)) {
        return findFirst(low, probe, condition);
      }
      low = probe + 1;
    }
    return findFirst(low, to, condition);
  }
}
