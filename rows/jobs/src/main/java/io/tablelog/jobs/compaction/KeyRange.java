package io.tablelog.jobs.compaction;

import com.google.common.collect.Comparators;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The bounds of one column in one file. Ranges that share only an end do not overlap, because a
 * sort may split the rows of one value.
 */
record KeyRange(DataFile file, Value lower, Value upper) {
  static final Comparator<KeyRange> ORDER =
      Comparator.comparing(KeyRange::lower)
          .thenComparing(KeyRange::upper)
          .thenComparing(KeyRange::file);

  /** A longer upper bound may be rounded up, and would then overlap its neighbor after any sort. */
  private static final int MAX_COMPARED_BYTE_COUNT = 56;

  static Optional<KeyRange> findRange(DataFile file, int fieldId) {
    ColumnStatistics statistics = file.findStatistics(fieldId);
    Value lower = statistics == null ? null : statistics.lowerBound();
    Value upper = statistics == null ? null : statistics.upperBound();
    return lower == null || upper == null
        ? Optional.empty()
        : Optional.of(new KeyRange(file, truncateBound(lower), truncateBound(upper)));
  }

  /** Returns the connected components of the overlaps, each in {@link #ORDER}. */
  static List<List<KeyRange>> splitIntoComponents(Collection<KeyRange> ranges) {
    List<List<KeyRange>> components = new ArrayList<>();
    Value end = null;
    for (KeyRange range : ranges.stream().sorted(ORDER).toList()) {
      if (end == null || range.lower().compareTo(end) >= 0) {
        components.add(new ArrayList<>());
        end = range.upper();
      }
      components.get(components.size() - 1).add(range);
      end = Comparators.max(end, range.upper());
    }
    return components;
  }

  /**
   * Returns <em>layers</em> of disjoint ranges. Each has as many of the remaining ones as possible.
   */
  static List<List<KeyRange>> splitIntoLayers(Collection<KeyRange> ranges) {
    List<List<KeyRange>> layers = new ArrayList<>();
    for (KeyRange range :
        ranges.stream()
            .sorted(Comparator.comparing(KeyRange::upper).thenComparing(ORDER))
            .toList()) {
      layers.stream()
          .filter(layer -> layer.get(layer.size() - 1).upper().compareTo(range.lower()) <= 0)
          .findFirst()
          .ifPresentOrElse(
              layer -> layer.add(range), () -> layers.add(new ArrayList<>(List.of(range))));
    }
    return layers;
  }

  static long sumLiveByteCounts(Collection<KeyRange> ranges) {
    return ranges.stream().map(KeyRange::file).mapToLong(FileGroup::estimateLiveByteCount).sum();
  }

  private static Value truncateBound(Value bound) {
    return Value.fromBytes(
        bound.toBytes(), 0, Math.min(bound.getByteCount(), MAX_COMPARED_BYTE_COUNT));
  }
}
