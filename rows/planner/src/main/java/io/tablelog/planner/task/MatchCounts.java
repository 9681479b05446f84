package io.tablelog.planner.task;

import static com.google.common.base.Preconditions.checkState;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;

/**
 * Counts the target rows that match each source row. Bitmap {@code i} has the source indexes whose
 * count has bit {@code i} set, so unique keys cost one bit each.
 */
public final class MatchCounts implements Serializable {
  private static final long serialVersionUID = 1;

  private final ArrayList<RoaringBitmap> slices = new ArrayList<>();

  /** Counts one match for each element of {@code sourceIndexes}, which it reorders. */
  void addMatches(int[] sourceIndexes) {
    Arrays.sort(sourceIndexes);
    MatchCounts counts = new MatchCounts();
    for (int start = 0, end = 1; start < sourceIndexes.length; end++) {
      if (end == sourceIndexes.length || sourceIndexes[end] != sourceIndexes[start]) {
        for (int bits = end - start; bits != 0; bits &= bits - 1) {
          counts.getSlice(Integer.numberOfTrailingZeros(bits)).add(sourceIndexes[start]);
        }
        start = end;
      }
    }
    addCounts(counts);
  }

  /** Counts {@code matchCount} matches for each of {@code sourceIndexes}. */
  void addMatches(RoaringBitmap sourceIndexes, int matchCount) {
    MatchCounts counts = new MatchCounts();
    for (int bits = matchCount; bits != 0; bits &= bits - 1) {
      counts.getSlice(Integer.numberOfTrailingZeros(bits)).or(sourceIndexes);
    }
    addCounts(counts);
  }

  public void addCounts(MatchCounts other) {
    for (int first = 0; first < other.slices.size(); first++) {
      RoaringBitmap carry = other.slices.get(first);
      for (int bit = first; !carry.isEmpty(); bit++) {
        RoaringBitmap nextCarry = RoaringBitmap.and(getSlice(bit), carry);
        getSlice(bit).xor(carry);
        carry = nextCarry;
      }
    }
  }

  public void subtractCounts(MatchCounts other) {
    for (int first = 0; first < other.slices.size(); first++) {
      RoaringBitmap borrow = other.slices.get(first);
      for (int bit = first; !borrow.isEmpty(); bit++) {
        checkState(
            bit < slices.size(), "The ON condition gave different results for the same rows");
        RoaringBitmap nextBorrow = RoaringBitmap.andNot(borrow, getSlice(bit));
        getSlice(bit).xor(borrow);
        borrow = nextBorrow;
      }
    }
  }

  public long getCount(int sourceIndex) {
    long count = 0;
    for (int bit = 0; bit < slices.size(); bit++) {
      count |= slices.get(bit).contains(sourceIndex) ? 1L << bit : 0;
    }
    return count;
  }

  /** Returns the source indexes whose count is not 0. */
  public RoaringBitmap getMatched() {
    return RoaringBitmap.or(slices.iterator());
  }

  /** Returns those of {@code sourceIndexes} whose count is 0. */
  public RoaringBitmap filterUnmatched(RoaringBitmap sourceIndexes) {
    RoaringBitmap unmatched = sourceIndexes.clone();
    slices.forEach(unmatched::andNot);
    return unmatched;
  }

  private RoaringBitmap getSlice(int bit) {
    while (slices.size() <= bit) {
      slices.add(new RoaringBitmap());
    }
    return slices.get(bit);
  }
}
