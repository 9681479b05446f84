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
 */
public record Committed(long version, boolean duplicate, boolean undone) implements Serializable {
  /** Describes a commit that is in effect. */
  public Committed(long version, boolean duplicate) {
    this(version, duplicate, false);
  }
}
