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
  private final PartStore.Variant<PartBounds> variant;

  /** The ascending indexes of the files that may match, in each side of a {@link Source}. */
  record Candidates(int[] added, int[] removed) {
    int countFiles() {
      return added.length + removed.length;
    }
  }

  private BoundsQuery(int fieldId, boolean isFloatingPoint, List<ValueRange> ranges) {
    this.fieldId = fieldId;
    this.isFloatingPoint = isFloatingPoint;
    this.ranges =
        ranges.stream()
            .map(BoundsIndex.EncodedRange::encodeRange)
            .toArray(BoundsIndex.EncodedRange[]::new);
    String name = (isFloatingPoint ? "float-bounds-" : "bounds-") + fieldId;
    // Each part compares the name with that of its last search.
    variant = new PartStore.Variant<>(name.intern(), PartBounds.class, /* isSummary= */ true);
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

  /** Searches the index of {@code part} if that is cached, and otherwise returns null. */
  @Nullable Candidates searchCachedIndex(StoredPart part, PartStore store) {
    PartBounds bounds = part.findBounds(variant, store);
    return bounds == null ? null : searchBounds(part, bounds);
  }

  /** Searches {@code files}, the result of loading {@code part}, and builds their index first. */
  CompletableFuture<Candidates> searchFiles(StoredPart part, FilePart files, PartStore store) {
    FilePart stored = part.isNegated() ? files.negateFiles() : files;
    return store
        .deriveValue(
            part.getReference(),
            variant,
            () ->
                Work.computeValue(
                    store.getScheduler().getBackgroundExecutor(),
                    stored.countFiles() > Work.MAX_INLINE_FILE_COUNT,
                    () ->
                        new PartBounds(
                            new BoundsIndex(stored.added(), fieldId, isFloatingPoint),
                            new BoundsIndex(stored.removed(), fieldId, isFloatingPoint))))
        .thenApply(bounds -> searchBounds(part, bounds));
  }

  private Candidates searchBounds(StoredPart part, PartBounds bounds) {
    int[] added = bounds.added().findCandidates(ranges);
    int[] removed = bounds.removed().findCandidates(ranges);
    return part.isNegated()
        ? new Candidates(/* added= */ removed, /* removed= */ added)
        : new Candidates(added, removed);
  }
}
