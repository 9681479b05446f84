package io.tablelog.core.index;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.part.PartStore;
import java.util.BitSet;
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
  private final List<ValueRange> ranges;
  private final PartStore.Variant<BoundsIndex> addedVariant;
  private final PartStore.Variant<BoundsIndex> removedVariant;

  private BoundsQuery(int fieldId, boolean isFloatingPoint, List<ValueRange> ranges) {
    this.fieldId = fieldId;
    this.isFloatingPoint = isFloatingPoint;
    this.ranges = ranges;
    String name = (isFloatingPoint ? "float-bounds-" : "bounds-") + fieldId;
    addedVariant = new PartStore.Variant<>("added-" + name, BoundsIndex.class);
    removedVariant = new PartStore.Variant<>("removed-" + name, BoundsIndex.class);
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

  boolean isIndexed(StoredPart part, boolean isRemoval, PartStore store) {
    return store.findCached(part.getReference(), getVariant(part, isRemoval)) != null;
  }

  /** Searches {@code files}, one side of {@code part}, and builds their index if necessary. */
  CompletableFuture<BitSet> findCandidates(
      StoredPart part, boolean isRemoval, SortedFiles files, PartStore store) {
    return store
        .deriveValue(
            part.getReference(),
            getVariant(part, isRemoval),
            () ->
                Work.computeValue(
                    store,
                    files.getFileCount() > Work.MAX_INLINE_FILE_COUNT,
                    () -> new BoundsIndex(files, fieldId, isFloatingPoint)))
        .thenApply(index -> index.findCandidates(ranges));
  }

  private PartStore.Variant<BoundsIndex> getVariant(StoredPart part, boolean isRemoval) {
    return isRemoval == part.isNegated() ? addedVariant : removedVariant;
  }
}
