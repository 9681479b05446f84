package io.tablelog.client;

import java.io.Serializable;

/**
 * A durable commit.
 *
 * @param version the version that holds the batch
 * @param duplicate whether an earlier request committed the batch. That may be this call's own
 *     first attempt, when its response was lost.
 * @param undone whether a restore within the retention period has undone that earlier request, so
 *     that the table lacks the batch's changes
 * @param ignoredRowCount the changes of a change batch that arrived too late to set all of their
 *     columns; 0 for a duplicate
 */
public record Committed(long version, boolean duplicate, boolean undone, long ignoredRowCount)
    implements Serializable {
  /** Describes a commit that ignored no change. */
  public Committed(long version, boolean duplicate, boolean undone) {
    this(version, duplicate, undone, 0);
  }

  /** Describes a commit that is in effect. */
  public Committed(long version, boolean duplicate) {
    this(version, duplicate, false);
  }
}
