package io.tablelog.planner.source;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * Numbers the slices of consecutive inputs. A slice is a range of positions, short enough that its
 * source rows fit in memory even if all of its rows match.
 *
 * @param firstNumbers the number of each input's first slice, and then the one after the last slice
 */
record RowSlices(ImmutableIntArray firstNumbers, long sliceRowCount) implements Serializable {
  private static final int MAX_SLICE_COUNT = 1 << 30;

  static RowSlices sliceInputs(long[] rowCounts, long preferredRowCount) {
    long sliceRowCount =
        Math.max(preferredRowCount, 1 + Arrays.stream(rowCounts).sum() / MAX_SLICE_COUNT);
    int[] firstNumbers = new int[rowCounts.length + 1];
    for (int index = 0; index < rowCounts.length; index++) {
      firstNumbers[index + 1] =
          Math.toIntExact(firstNumbers[index] + 1 + rowCounts[index] / sliceRowCount);
    }
    return new RowSlices(ImmutableIntArray.copyOf(firstNumbers), sliceRowCount);
  }

  RowSlices selectInputs(int start, int end) {
    return new RowSlices(firstNumbers.subArray(start, end + 1).trimmed(), sliceRowCount);
  }

  int getNumber(int inputIndex, int position) {
    return firstNumbers.get(inputIndex) + (int) (position / sliceRowCount);
  }

  int findInput(int number) {
    int index = Collections.binarySearch(firstNumbers.asList(), number);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns those of an input's {@code positions} whose slices are in {@code numbers}. */
  RoaringBitmap selectPositions(int inputIndex, RoaringBitmap positions, SortKeyRange numbers) {
    long start = getStartPosition(inputIndex, numbers.firstKey());
    long end = getStartPosition(inputIndex, numbers.lastKey() + 1);
    return start < end ? positions.selectRange(start, end) : new RoaringBitmap();
  }

  /** Splits the numbers of all slices before each of {@code ends}. */
  List<SortKeyRange> splitNumbers(NavigableSet<Integer> ends) {
    List<SortKeyRange> ranges = new ArrayList<>();
    int limit = firstNumbers.get(firstNumbers.length() - 1);
    for (int start = firstNumbers.get(0), end; start < limit; start = end) {
      end = Math.min(limit, Objects.requireNonNullElse(ends.higher(start), limit));
      ranges.add(new SortKeyRange(start, end - 1));
    }
    return ranges;
  }

  private long getStartPosition(int inputIndex, int number) {
    return Longs.constrainToRange(
        (number - (long) firstNumbers.get(inputIndex)) * sliceRowCount, 0, Integer.MAX_VALUE);
  }
}
