package io.tablelog.promisecheck.history;

/** One row of the row-level change feed. */
public record FeedRow(long version, Type type, KeyedRow row) {
  /** What the commit did to the row. */
  public enum Type {
    INSERT,
    DELETE,
    UPDATE_PREIMAGE,
    UPDATE_POSTIMAGE;

    public boolean isAddition() {
      return this == INSERT || this == UPDATE_POSTIMAGE;
    }
  }
}
