package io.tablelog.core.index;

/** How a file part stores statistics. */
public enum PartLayout {
  /**
   * In each file's description. Staged parts, and the checkpoints of format version 1, use this.
   */
  ROWS,

  /** In one section for each column, which a reader loads only if it needs that column. */
  COLUMNS
}
