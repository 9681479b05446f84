package io.tablelog.planner.task;

import java.io.Serializable;
import java.util.List;

/**
 * What a statement does with the live rows of one target file.
 *
 * @param changed the positions that it deletes or updates
 * @param matched the positions that keep a source row from being inserted
 * @param segments where the updated rows are
 */
public record FileActions(PackedBitmap changed, PackedBitmap matched, List<OutputSegment> segments)
    implements Serializable {
  public static final FileActions NONE =
      new FileActions(PackedBitmap.EMPTY, PackedBitmap.EMPTY, List.of());

  public FileActions {
    matched = matched.shareWith(changed);
    segments = segments.stream().map(segment -> segment.shareOrigins(changed)).toList();
  }

  /** Returns whether the statement's result is independent of the file's rows. */
  public boolean isEmpty() {
    return changed.isEmpty() && matched.isEmpty();
  }
}
