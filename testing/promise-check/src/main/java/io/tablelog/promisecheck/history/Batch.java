package io.tablelog.promisecheck.history;

/** A batch id. An empty {@code sourceId} means none. */
public record Batch(String writerId, long number, String sourceId) {
  /** The batch of a commit without a batch id. */
  public static final Batch NONE = new Batch("", 0, "");

  /** Returns the part that identifies a commit. */
  public String getKey() {
    return writerId + "/" + number;
  }
}
