package io.tablelog.core.index;

import static io.tablelog.core.index.MergePlanner.FIRST_LARGE_TIER;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates from a manifest where removals, and the files that they remove, waste most space. */
final class RemovalDensity {
  private static final int WINDOW_PART_COUNT = 8;
  // A window is worth merging when removals are at least this share of its bytes.
  private static final double MIN_REMOVAL_RATIO = 1.0 / 8;

  private RemovalDensity() {}

  /**
   * Returns the window with the densest removals, or null if none is worth merging. It is widened
   * over dense neighbors while its parts fit in {@code maxByteCount}, because the parts that cross
   * its ends are rewritten for no gain.
   *
   * @param parts in start order
   */
  static @Nullable KeyRange findDenseRange(PartSet parts, long maxByteCount) {
    List<KeyRange> windows = splitIntoWindows(parts.getParts());
    double[] ratios = estimateRemovalRatios(parts.getParts(), windows);
    int first = Doubles.indexOf(ratios, Doubles.max(ratios));
    if (ratios[first] < MIN_REMOVAL_RATIO) {
      return null;
    }
    int last = first;
    KeyRange range = windows.get(first);
    while (true) {
      double before = first > 0 ? ratios[first - 1] : 0;
      double after = last + 1 < ratios.length ? ratios[last + 1] : 0;
      if (Math.max(before, after) < MIN_REMOVAL_RATIO / 2) {
        return range;
      }
      if (before > after) {
        first--;
      } else {
        last++;
      }
      KeyRange wider = new KeyRange(windows.get(first).start(), windows.get(last).end());
      if (Source.sumByteCounts(parts.findOverlapping(List.of(wider))) > maxByteCount) {
        return range;
      }
      range = wider;
    }
  }

  private static List<KeyRange> splitIntoWindows(List<StoredPart> sortedParts) {
    List<StoredPart> large =
        sortedParts.stream().filter(part -> part.getTier() >= FIRST_LARGE_TIER).toList();
    List<KeyRange> windows = new ArrayList<>();
    byte[] start = KeyRange.ALL.start();
    for (int index = WINDOW_PART_COUNT; index < large.size(); index += WINDOW_PART_COUNT) {
      byte[] end = large.get(index).getRange().start();
      if (KeyRange.isBefore(start, end)) {
        windows.add(new KeyRange(start, end));
        start = end;
      }
    }
    windows.add(new KeyRange(start, KeyRange.ALL.end()));
    return windows;
  }

  /** Assumes that each part's bytes are spread evenly over the windows that it overlaps. */
  private static double[] estimateRemovalRatios(List<StoredPart> parts, List<KeyRange> windows) {
    double[] removedByteCounts = new double[windows.size()];
    double[] byteCounts = new double[windows.size()];
    for (StoredPart part : parts) {
      KeyRange range = part.getRange();
      int first =
          IndexSearch.findFirst(
              0, windows.size(), i -> KeyRange.isBefore(range.start(), windows.get(i).end()));
      int end =
          IndexSearch.findNext(first, windows.size(), i -> !windows.get(i).overlapsRange(range));
      for (int window = first; window < end; window++) {
        removedByteCounts[window] += (double) part.getRemovedByteCount() / (end - first);
        byteCounts[window] += (double) part.getBodyByteCount() / (end - first);
      }
    }
    for (int window = 0; window < windows.size(); window++) {
      removedByteCounts[window] /= Math.max(byteCounts[window], 1);
    }
    return removedByteCounts;
  }
}
