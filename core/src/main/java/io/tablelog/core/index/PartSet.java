package io.tablelog.core.index;

import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.runtime.LazyValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** An immutable collection of stored parts, whose key ranges may overlap, searchable by range. */
final class PartSet {
  static final PartSet EMPTY = new PartSet(List.of());

  private final List<StoredPart> parts;
  private final Supplier<List<List<StoredPart>>> runs;
  private volatile boolean wasSearched;

  PartSet(List<StoredPart> parts) {
    this.parts = List.copyOf(parts);
    runs = LazyValues.memoizeResult(() -> splitIntoRuns(parts));
  }

  static PartSet fromManifest(FileIndexManifest manifest) {
    return new PartSet(
        manifest.getPartsList().stream().map(part -> new StoredPart(part, false)).toList());
  }

  List<StoredPart> getParts() {
    return parts;
  }

  /** Returns the highest number of parts that cover one key. */
  int getDepth() {
    return runs.get().size();
  }

  /** Returns a subset in start order that covers no key more than {@code maxDepth} times. */
  List<StoredPart> limitDepth(int maxDepth) {
    return runs.get().stream()
        .limit(maxDepth)
        .flatMap(List::stream)
        .sorted(StoredPart.START_ORDER)
        .toList();
  }

  /** Returns the parts that overlap any of the sorted, disjoint {@code ranges}, each once. */
  List<StoredPart> findOverlapping(List<KeyRange> ranges) {
    List<StoredPart> found = new ArrayList<>();
    if (!wasSearched && ranges.size() == 1) {
      // Building the runs costs many linear searches, and a new process often plans only once.
      wasSearched = true;
      for (StoredPart part : parts) {
        if (part.getRange().overlapsRange(ranges.get(0))) {
          found.add(part);
        }
      }
      return found;
    }
    for (List<StoredPart> run : runs.get()) {
      int next = 0;
      for (KeyRange range : ranges) {
        next =
            IndexSearch.findFirst(
                next,
                run.size(),
                index -> KeyRange.isBefore(range.start(), run.get(index).getRange().end()));
        while (next < run.size() && run.get(next).getRange().overlapsRange(range)) {
          found.add(run.get(next++));
        }
      }
    }
    return found;
  }

  /**
   * Returns the ranges that at least {@code minDepth} parts cover, in order. Ranges that share a
   * part are joined, and the outermost are unlimited if no whole part lies beyond them.
   */
  List<KeyRange> findDeepRanges(int minDepth) {
    List<KeyRange> ranges = new ArrayList<>();
    List<StoredPart> open = new ArrayList<>();
    for (StoredPart part : limitDepth(getDepth())) {
      open.removeIf(earlier -> !earlier.getRange().overlapsRange(part.getRange()));
      open.add(part);
      if (open.size() < minDepth) {
        continue;
      }
      open.sort(
          (left, right) -> Arrays.compareUnsigned(right.getRange().end(), left.getRange().end()));
      byte[] start = part.getRange().start();
      KeyRange previous = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
      if (previous != null
          && open.stream().anyMatch(other -> other.getRange().overlapsRange(previous))) {
        start = ranges.remove(ranges.size() - 1).start();
      }
      ranges.add(new KeyRange(start, open.get(minDepth - 1).getRange().end()));
    }
    return ranges.stream().map(this::extendToEnds).toList();
  }

  private KeyRange extendToEnds(KeyRange range) {
    boolean hasLower =
        parts.stream().anyMatch(part -> !KeyRange.isBefore(range.start(), part.getRange().end()));
    boolean hasHigher =
        parts.stream().anyMatch(part -> !KeyRange.isBefore(part.getRange().start(), range.end()));
    return new KeyRange(
        hasLower ? range.start() : KeyRange.ALL.start(),
        hasHigher ? range.end() : KeyRange.ALL.end());
  }

  /** Splits {@code parts} into the fewest sorted lists with disjoint ranges. */
  private static List<List<StoredPart>> splitIntoRuns(List<StoredPart> parts) {
    List<StoredPart> sorted = new ArrayList<>(parts);
    sorted.sort(StoredPart.START_ORDER);
    List<List<StoredPart>> runs = new ArrayList<>();
    for (StoredPart part : sorted) {
      findRun(runs, part).add(part);
    }
    return runs;
  }

  private static List<StoredPart> findRun(List<List<StoredPart>> runs, StoredPart next) {
    for (List<StoredPart> run : runs) {
      if (!run.get(run.size() - 1).getRange().overlapsRange(next.getRange())) {
        return run;
      }
    }
    List<StoredPart> run = new ArrayList<>();
    runs.add(run);
    return run;
  }
}
