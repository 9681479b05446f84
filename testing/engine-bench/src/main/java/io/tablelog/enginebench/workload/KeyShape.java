package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.util.List;

/**
 * The table's key, and the changes that the upsert streams send for it.
 *
 * @param omitsPartition whether the key is only {@code user_id}, so that upserts can move rows
 * @param hasPartialUpserts whether each upsert stream names only one half of the payload
 * @param hasSequenceColumn whether {@code revision} is the sequence column, with late changes
 * @param deleteShare the share of deletes among the changes of an upsert stream
 */
public record KeyShape(
    KeyType type,
    boolean omitsPartition,
    boolean hasPartialUpserts,
    boolean hasSequenceColumn,
    double deleteShare)
    implements Serializable {
  public static final KeyShape DEFAULT = new KeyShape(KeyType.BIGINT, false, false, false, 0);

  public KeyShape {
    if (!(deleteShare >= 0 && deleteShare <= 1)) {
      throw new IllegalArgumentException("deleteShare=%s must be in [0, 1]".formatted(deleteShare));
    }
  }

  public List<String> listKeyColumns() {
    return omitsPartition ? List.of("user_id") : List.of("day", "user_id");
  }

  /** Returns whether the shape has a meaning only for change batches. */
  boolean needsChangeBatches() {
    return omitsPartition || hasPartialUpserts || hasSequenceColumn || deleteShare > 0;
  }
}
