package io.tablelog.planner.task;

import io.tablelog.core.file.DeletionVector;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a statement does with the live rows of one target file.
 *
 * @param changed the positions that it deletes or updates
 * @param matched the positions that keep a source row from being inserted
 * @param sources the source rows of some of {@code matched}
 * @param segments where the updated rows are
 * @param keyedRows empty unless the source has a condition
 * @param storedPart an uploaded part of a deletion vector with exactly {@code changed}, or null
 */
public record FileActions(
    PackedBitmap changed,
    PackedBitmap matched,
    MatchedSources sources,
    List<OutputSegment> segments,
    KeyedRows keyedRows,
    DeletionVector.@Nullable Part storedPart)
    implements Serializable {
  public static final FileActions NONE =
      new FileActions(
          PackedBitmap.EMPTY,
          PackedBitmap.EMPTY,
          MatchedSources.NONE,
          List.of(),
          KeyedRows.NONE,
          null);

  public FileActions {
    matched = matched.shareWith(changed);
    sources = sources.sharePositions(matched);
    segments = segments.stream().map(segment -> segment.shareOrigins(changed)).toList();
  }

  /** Marks the rows that have a key of {@code needsEvaluationByHash}, if there are any. */
  public Optional<FileActions> outdateRows(Map<Long, Boolean> needsEvaluationByHash) {
    return keyedRows
        .outdateRows(needsEvaluationByHash)
        .map(rows -> new FileActions(changed, matched, sources, segments, rows, storedPart));
  }

  /**
   * Returns the changed positions that have no updated row.
   *
   * @param isRetracted tests the path and the position of an updated row
   */
  public RoaringBitmap findDeletedPositions(BiPredicate<String, Integer> isRetracted) {
    RoaringBitmap deleted = changed.toBitmap();
    OutputSegment.findOutputs(
        segments,
        deleted.clone(),
        (origin, path, position) -> {
          if (!isRetracted.test(path, position)) {
            deleted.remove(origin);
          }
        });
    return deleted;
  }

  /** Returns whether the statement's result is independent of the file's rows. */
  public boolean isEmpty() {
    return changed.isEmpty() && matched.isEmpty();
  }
}
