package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.part.PartStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A predicate's condition on one statistics column, searched in each part's {@link BoundsIndex}.
 */
final class BoundsQuery {
  private static final int MAX_RANGE_COUNT = 256;

  private final int fieldId;
  private final boolean isFloatingPoint;
  private final BoundsIndex.EncodedRange[] ranges;
  private final PartStore.Variant<BoundsIndex> variant;

  private BoundsQuery(int fieldId, boolean isFloatingPoint, List<ValueRange> ranges) {
    this.fieldId = fieldId;
    this.isFloatingPoint = isFloatingPoint;
    this.ranges =
        ranges.stream()
            .map(BoundsIndex.EncodedRange::encodeRange)
            .toArray(BoundsIndex.EncodedRange[]::new);
    String name = (isFloatingPoint ? "float-bounds-" : "bounds-") + fieldId;
    // Each part compares the name with that of its last search.
    variant = new PartStore.Variant<>(name.intern(), BoundsIndex.class, /* isSummary= */ true);
  }

  /** Chooses among {@code fieldIds}, preferring two-sided ranges. Null if none is constrained. */
  static @Nullable BoundsQuery chooseQuery(BoundPredicate predicate, List<Integer> fieldIds) {
    BoundsQuery best = null;
    for (int fieldId : fieldIds) {
      List<ValueRange> ranges = ValueRange.extractRanges(predicate, fieldId);
      if (ranges.size() <= MAX_RANGE_COUNT && !ranges.contains(ValueRange.ALL)) {
        best = new BoundsQuery(fieldId, ValueRange.isFloatingPoint(predicate, fieldId), ranges);
        if (ranges.stream().allMatch(range -> range.lower() != null && range.upper() != null)) {
          break;
        }
      }
    }
    return best;
  }

  /**
   * Returns the ascending indexes of the added files that may match, or null if no index is cached.
   */
  int @Nullable [] searchCachedIndex(StoredPart part, PartStore store) {
    BoundsIndex bounds = part.findBounds(variant, store);
    return bounds == null ? null : bounds.findCandidates(ranges);
  }

  /** Searches {@code added}, the added files of {@code part}, and builds their index first. */
  CompletableFuture<int[]> searchFiles(StoredPart part, SortedFiles added, PartStore store) {
    return store
        .deriveValue(
            part.getReference(),
            variant,
            () ->
                TaskDispatcher.computeValue(
                    store.getScheduler().getBackgroundExecutor(),
                    added.getFileCount() > TaskDispatcher.MAX_INLINE_FILE_COUNT,
                    () -> new BoundsIndex(added, fieldId, isFloatingPoint)))
        .thenApply(bounds -> bounds.findCandidates(ranges));
  }
}
