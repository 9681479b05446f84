package io.tablelog.core.index;

import com.google.common.base.Suppliers;
import io.tablelog.core.format.FileIndexManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** An immutable collection of stored parts, whose key ranges may overlap, searchable by range. */
final class PartSet {
  static final PartSet EMPTY = new PartSet(List.of());

  private final List<StoredPart> parts;
  private final Supplier<List<List<StoredPart>>> runs;

  PartSet(List<StoredPart> parts) {
    this.parts = List.copyOf(parts);
    runs = Suppliers.memoize(() -> splitIntoRuns(parts));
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

  /** Returns the parts that overlap any of the sorted, disjoint {@code ranges}, each once. */
  List<StoredPart> findOverlapping(List<KeyRange> ranges) {
    List<StoredPart> found = new ArrayList<>();
    for (List<StoredPart> run : runs.get()) {
      int next = 0;
      for (KeyRange range : ranges) {
        next =
            Search.findFirst(
                next,
                run.size(),
                index -> KeyRange.isBefore(range.start(), run.get(index).getRange().end()));
        while (next < run.size() && run.get(next).getRange().overlaps(range)) {
          found.add(run.get(next++));
        }
      }
    }
    return found;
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
      if (!run.get(run.size() - 1).getRange().overlaps(next.getRange())) {
        return run;
      }
    }
    List<StoredPart> run = new ArrayList<>();
    runs.add(run);
    return run;
  }
}
